# On a host with a `secrets/` folder, `restore` chose an epoch of its own

- **Found by:** an independent test of the operator's tools, by a model that had not written it.
- **How it showed:** Two hosts that had the reader's key went to epoch 20 and the rest to 10, so no quorum formed.
- **Cause:** Any `secrets/` folder marked the operator's.
- **Fix:** The authority's key marks it.
- **Cost:** None.
- **Test:** `a_replica_that_was_stopped_in_any_order_starts_the_venue_even_from_a_read_only_backup`.
