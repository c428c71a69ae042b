# A restart hid that a log was empty or damaged, and the venue then undid a confirmed deposit

- **Found by:** an independent test of ordering and recovery, by a model that had not written it.
- **How it showed:** Four replicas lost their disks, and the venue waited as it should. One of them was restarted with
  no flag, and the venue traded on without their commits. Likewise a worker that had given a file up called its log
  whole after a restart, and a third gave up the same batches on its word.
- **Cause:** Only the start that found a log empty or damaged knew so. What it wrote then made the log look whole. The
  same held for a log that `marks/` showed to be old, and for a primary that had taken back votes.
- **Fix:** The log leaves a file `not-caught-up` before it writes or removes anything. Only catching up takes it away,
  and a primary counts as caught up only once that is synced. A restore leaves it out. A record in the log would have
  stopped 0.4.0, which passes over the file. So after a step back it may stay, and then costs one more catching up.
  That was tried on real processes: three replicas kept the file under 0.4.0, and a cold start on this release traded and removed it.
- **Cost:** Two syncs at a start on a bad disk, and two as it catches up. A new venue that loses power before four have
  caught up needs all seven again.
- **Tests:** the log's `a_log_that_was_empty_or_damaged_is_distrusted_through_any_restart_until_its_node_has_caught_up`,
  and the simulator's `with_four_disks_lost_the_venue_waits_to_be_forced_whoever_restarts`.
