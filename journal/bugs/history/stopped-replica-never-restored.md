# The backup of a cleanly stopped replica verified, and the venue never started from it

- **Found by:** an independent test of storage and recovery, by a model that had not written it.
- **How it showed:** If a worker stopped 20 ms before its primary, every restored replica waited for batches for ever.
  `--archive-only` then lost half of the last outcomes.
- **Cause:** The primary goes on recording commits whose batches only other replicas hold.
- **Fix:** `restore` ends the chain at the last anchor whose batches the workers' logs hold, and says which block that
  is. Logs that do not lead on from the archive are left out.
- **Cost:** None.
- **Test:** `a_replica_that_was_stopped_in_any_order_starts_the_venue_even_from_a_read_only_backup`.
