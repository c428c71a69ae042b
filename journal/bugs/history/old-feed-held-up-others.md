# While the store was down, one visitor's feeds kept traders' from catching up

- **Found by:** an independent test of feeds and queries, by a model that had not written them.
- **How it showed:** A trader that resumed from 5 s back had 32 of 995 fills after 20 s, and was not told.
- **Cause:** All readers shared 16 fetches and four turns, and each failure put off every fetch. All were made in the
  operator's name, so they also used up its reads of the store.
- **Fix:** A failure puts off only its own block. The present has room of its own, and each holder may take half of what the
  others leave. A feed that waits for a fetch keeps no other holder from its turn. At the executors, feeds count as a holder
  of their own.
- **Cost:** Up to 112 fetches are under way, where 16 were.
- **Test:** `feeds_whose_blocks_do_not_come_slow_no_other_holders`, `old_blocks_are_not_fetched_out_of_the_operators_turns`.
