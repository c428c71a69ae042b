# `status --ok-to-stop` cleared three kinds of stop that ended trading

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** It cleared a fourth replica while three had nearly full disks, or while three replicas' workers were
cut off from the others. It also cleared the last gateway, if that one's admin port was out of reach.

**Cause.** It did not look at disks, no node reported its links, and a gateway or relay that did not answer was taken
for one that nobody would miss.

**Fix.** A replica with a nearly full disk does not count. Primaries and workers report `linked` for each other replica,
and four replicas with no cut between them must be left. A silent gateway or relay is taken to be serving. Nodes of
0.4.0 report no links, so a cut between two of those is still unseen: refusing would have blocked every upgrade.

**Cost.** Six more series for each primary and worker.

**Test.** `stopping.rs` in the monitor's tests.
