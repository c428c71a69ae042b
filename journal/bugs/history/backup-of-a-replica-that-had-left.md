# `backup` copied what a replaced replica had left on the host

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** A machine that had run replica 1 later ran replica 2. `backup` there copied the frozen folder of
replica 1, and it and `verify` exited 0. After a restore, 302 of 400 answered keys had never run.

**Cause.** It took the first node that had a certificate and a data folder.

**Fix.** It takes one whose certificate is today's, and of those one that runs. A replaced one must be named. A second test showed the same
mistake for the log of a worker that had moved away, which is now left out, with the usual warning.

**Cost.** To copy a stopped node beside one that runs, give `--node`.

**Tests.** `a_host_that_is_used_again_backs_up_the_node_that_it_has_now` and
`a_backup_leaves_out_the_log_of_a_worker_that_has_been_replaced`. Each failed without the fix.
