# The backup of a replica that had died long ago exited 0

- **Found by:** an independent test of the operator's tools on real processes, by a model that had not written them.
- **How it showed:** It ended at block 103, while six primaries in reach had 628. After its restore, 321 of 400 answered keys were gone.
- **Cause:** Only a running node was compared with the venue.
- **Fix:** A stopped one is too, and the command says how far behind it is. The copy is kept. Beyond 5 minutes the command exits 1. It cannot do so at
  any lag, since a node may be stopped for its backup while the venue trades.
- **Cost:** Up to 3 s for primaries that do not answer.
- **Test:** `the_backup_of_a_replica_that_the_venue_has_long_left_behind_is_kept_and_fails`.
