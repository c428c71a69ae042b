# The page left out recent trades, called a delisted market halted, and kept its first cluster file

**Found by** an independent test of the operator's page in a browser, by a model that had not written it.

**How it showed.** A trade of 30 s before was missing from the panel while blocks came fast. A settlement showed as a
sale. After a machine or the authority was replaced, a running dashboard showed nodes as down.

**Cause.** The panel followed a feed from 2,000 blocks back, took `halted` from a field that also means delisted, and
the files were read once.

**Fix.** The panel asks the history for the newest trades, with their kinds, and says so if it cannot. Halted, stale and
delisted markets come from the venue's status and risk. The cluster file and the authority are read at each request.

**Tests.** `tests/clients/page.rs`, in a real browser.
