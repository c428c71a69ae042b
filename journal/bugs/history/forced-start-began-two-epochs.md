# One forced start could begin two epochs

**Found by** a sweep of the simulator's stories of restores and forced starts.

**How it showed.** Workers and gateways started afresh twice within 100 ms, and the venue went on in epoch 2.

**Cause.** The leader handed over before the fourth replica had caught up. That one was still told to force a start, and did.

**Fix.** A leader does not hand over until its forced start is over. If it fails before then, another epoch still begins.

**Cost.** None.

**Test.** Seed 679 in `restores_forced_starts_and_duplicate_replicas_leave_one_history`.
