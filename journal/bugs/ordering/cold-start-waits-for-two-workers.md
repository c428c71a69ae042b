# A cold start waited for two workers, and did not say so

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** Two replicas had voted for a cancel that only their workers held, and those workers stayed down. The status said that all seven
were in reach with good disks.

**Cause.** Those two have the newest chain, and nobody can vote for its end.

**Why it must wait.** Take two histories that leave the same bytes on every disk in reach. In the first, only those two
replicas voted. In the second, two more voted, the cancel ran and was answered, and after the power cut both came back with
old disks. The fault model allows that: two bad disks at a restart, which may not be able to tell. The stopped workers then hold
the last copies of a cancel that succeeded, and starting without it would let its order fill. No node can tell the
histories apart, so this is the contract's "where safety can't be shown, it waits". Its "any four replicas that are caught
up" does not apply, since none is caught up before a cold start has ended.

**Fix.** Every primary's status names the workers. **Cost.** None.

**Test.** `a_cold_start_that_needs_a_stopped_worker_names_it` in ordering.
