# A gateway's trial moved it to a spare that was slower than the worker that it left

**Found by** the simulator, as `late` in seed 6653 of commit 7d189d1.

**Cause.** Spares were compared by their samples' first reports. Those of a slow spare come from the worker in use, and
may be as early as the winner's.

**Fix.** A spare whose second reports are clearly later than another's neither wins, nor is moved to for being nearer.

**Cost.** None.

**Test.** `a_spare_that_is_slower_than_the_worker_in_use_wins_no_trial`, in the gateway's `sick_replicas.rs`. Its scenario
was seen to take two moves without the fix. The seed no longer replays, since other changes have reshuffled it.
