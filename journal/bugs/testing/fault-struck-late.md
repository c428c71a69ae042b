# A benchmark's fault struck seconds after the time that it recorded

- **Found by:** `losing_a_region_and_one_more_replica_loses_nothing`, at a load of 225 on 32 cores.
- **How it showed:** 12 breaches of `reopening`. Two kills that were due at 1 and 1.5 s were announced at 5.6 and 8.1 s, and never overlapped.
- **Cause:** A kill held the launcher's lock until its processes had died, so the next fault waited. The checker was told when each was due to
  strike, and missed the reopening for a loss of four workers that never happened. That the wait was for dying processes is inferred.
- **Fix:** A kill waits outside the lock. The record also says when a fault was surely in force, and only that time demands a reopening.
- **Cost:** None.
- **Test:** `a_fault_that_was_slow_to_strike_demands_a_reopening_only_from_then`.
