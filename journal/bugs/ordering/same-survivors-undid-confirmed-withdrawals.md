# The manual's cure for a stalled forced start undid confirmed withdrawals

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** A start from one survivor traded, the survivor went down, and the other four confirmed five withdrawals. A restart then
  stalled them. The manual said to plan again "with the same survivors". Every step exited 0, and all five withdrawals had never run.
- **Cause:** The advice held only until the epoch had begun. Beneath that, nothing ever checked the word "lost": a replica that was called so set its
  data aside as it started, however far ahead it was.
- **Fix:** Such a replica [compares its log with the survivors'](../../comparing-lost-replicas.md) first, and no survivor forces the start meanwhile. If it is
  ahead, it says which blocks would be undone, and waits for another plan or for `force-start --discard`. The advice names every replica that has caught up.
  A node that comes too late logs which of its blocks the venue went on without.
- **Cost:** A start can now wait for the operator where it used to go on. Giving up an epoch that has begun takes `--discard`. One more empty file in
  `marks/`. No message has changed, and nothing on a cancel's path.
- **Tests:** `a_lost_replica_that_is_ahead_holds_the_start_up_until_it_is_kept_or_given_up`, and those in `comparison/tests.rs`.
