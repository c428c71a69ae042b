# A retry of a key that had run was throttled at a restarted worker

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** After a rolling restart, 98 of a restricted holder's 100 retries of withdrawals were `Throttled`.

**Cause.** A new worker's filter is empty, so it judged them as new messages. The same held after a change of shards, and for
a batch that a worker fetched after its commit. A gateway's ration also took any rising key for a new one, though a client
resends its old keys in order.

**Fix.** A gateway looks a throttled key up first, if it was valid before that worker became ready or holders moved. Workers
learn the batches that they fetch. A ration spares keys that were made before it. Rebuilding the filter from the log would
not cover a wiped disk or a new shard. Looking up every old key would load the executors in each overload.

**Cost.** For 1 s after such a change, each throttle of a worker costs a look-up. A flooder whose keys lag is refused by its
worker, not its gateway, for as long as they lag. No message has changed.

**Tests:** the gateway's `throttles.rs`, and the worker's
`a_batch_that_is_fetched_after_its_commit_makes_retries_duplicates_too`.

**Left.** If no executor answers within the time in which a throttle must come, the copy is throttled. So is one that outruns
its original's batch.
