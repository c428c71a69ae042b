# A worker that read a damaged batch exited with 78, so systemd never restarted it

**Found by** an independent test of replication, by a model that had not written it.

**How it showed.** The worker said "a restart repairs it from peers", and exited with the code that forbids a restart.

**Cause.** The failed read was reported as a breach of safety, and not as a failure of the disk.

**Fix.** It is an I/O error, which exits with 1. **Cost.** None.

**Test.** `a_damaged_batch_is_a_failure_of_the_disk_which_a_restart_mends` in the worker.
