# A venue restored from a read-only backup traded for a minute, and then all primaries exited

- **Found by:** an independent test of disks and libraries, by a model that had not written it.
- **How it showed:** The logs came round to a restored segment, and got `Permission denied`.
- **Cause:** `fs::copy` copies the mode too.
- **Fix:** Each copy is created with mode 0600.
- **Cost:** None.
- **Test:** `a_replica_that_was_stopped_in_any_order_starts_the_venue_even_from_a_read_only_backup`.
