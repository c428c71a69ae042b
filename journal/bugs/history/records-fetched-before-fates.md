# A node that had jumped did not know that it lacked fates

- **Found by:** CI, in `fills_orders_and_withdrawals_outlive_a_disk`, which failed now and then.
- **How it showed:** `verify` of a wiped replica exited 0, and a moment later said that the first fates were missing. While
  the venue made no blocks, such a replica reported a whole archive to `status` and `backup`, and held no fates.
- **Cause:** Gaps in the fates were sought only below the newest fates that the node held. After a jump it held none until
  it had retired keys itself. So it fetched records first, though all else relies on fates coming before their records.
  Besides, `verify` excused the fates of the last piece before any gap in the records, and not only those of the newest.
- **Fix:** The fates are due up to where those of the loaded snapshot end. `verify` excuses only the newest piece.
- **Cost:** None.
- **Test:** `a_replica_that_jumped_fetches_fates_before_records_though_it_has_retired_no_key`,
  `a_restarted_replica_misses_its_newest_fates_before_it_runs_a_block` and `only_the_newest_records_may_lack_their_fates`.
