# A restarted worker admitted by default weights, and ignored `restrict`

**Found by** reading the executor's `inform_workers`.

**Cause.** Only a worker's own executor told it the operator's settings, and only once it had caught up. The worker took
messages as soon as its lanes were open. While its executor was down, it heard of no change either.

**Fix.** A worker is unavailable until it knows the settings, so gateways use another. While its own executor has not told
it, it asks the other replicas' workers every 100 ms. Those that have them at first hand answer.

**Cost.** After a restart, a worker may take messages one round trip later. Links have one more message.

**Tests.** The first three in `crates/core/worker/tests/intake.rs`.
