# A cold start waited for two workers, and did not say so

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** Two replicas had voted for a cancel that only their workers held, and those workers stayed down. The status said that all seven
were in reach with good disks.

**Cause.** Those two have the newest chain, and nobody can vote for its end. The wait itself is right. Two of the other five may have voted too and
come back with old disks, which the fault model allows. The cancel was then answered, and those workers hold its last copies.

**Fix.** Every primary's status names the workers. **Cost.** None.

**Test.** `a_cold_start_that_needs_a_stopped_worker_names_it` in ordering.
