# Two runs of `init` shut out four replicas at once

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** Each run replaced two replicas' hosts, and the cluster file was handed out once. Four replicas
exited, and no order ran.

**Cause.** `init` counted only what differed from the file that it had last written.

**Fix.** A replica that ever got a new key counts too, unless it answers with the last file's members. The nodes are
asked only if that could make more than three. A note in the folder would not do, since only the nodes know what was
handed out and started.

**Cost.** Such an edit needs the admin ports in reach, or `--stopped`.

**Test.** `init_counts_the_replicas_that_earlier_runs_shut_out_until_they_are_seen_to_run` in the tests of operations.
