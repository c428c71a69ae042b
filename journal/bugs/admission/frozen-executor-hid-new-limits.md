# A worker whose executor was frozen did not learn of new weights and `restrict` limits

**Found by** the model that fixed [the restarted worker](restarted-worker-ignored-restrict.md), by reading.

**Cause.** A worker asked its peers only while its executor's link was down. One that is frozen or far behind keeps its
link, and its silence meant "no change".

**Fix.** An executor tells its workers every 100 ms how far it has run. After 0.4 s without word from near the newest
anchor, a worker asks its peers, and answers none of them. It goes back to its executor's settings when that is current.

**Cost.** Ten small messages a second to each worker, inside the replica.

**Tests.** `a_worker_whose_executor_is_frozen_looks_for_newer_limits` and the test after it, in the worker's
`intake.rs`. Both were seen to fail without the fix.
