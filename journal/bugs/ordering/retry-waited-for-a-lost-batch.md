# After a cold start, retries were turned away for batches that would never be committed

**Found by** `workloads/fault-kill-all.toml`, which broke `late` for about 500 messages where release 0.1.0 passed. The
cause was found in the simulator, once it had a restart of everything whose service is judged. There 4 of 150 seeds
failed, each by a message whose first copy was sent just before the kill.

**Cause.** The last batches before a kill are on some disks and have no certificate. After the start, workers fetch them
from each other, and each learns their entries for its duplicate filter. Then their lanes end without them. A retry was
declined as a duplicate, and its gateway waited several blocks for the original before it insisted. Clients may retry
long after the second that a fault excuses.

**Fix.** The primary tells its workers which lanes have ended. They forget the entries of those lanes' uncommitted
batches. It costs one read of each such batch. `fault-kill-all` then had no `late` message in two runs.

**Tests.** `a_batch_that_its_lane_ended_without_turns_no_retry_away`, and
`known_issue_a_cold_start_on_slow_machines_stalls_nothing`, which fails for any breach but its stall. That restart is also among the random seeds.
