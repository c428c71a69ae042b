# While the store was down, a feed from an old block neither began nor ended

- **Found by:** an independent test of feeds and queries, by a model that had not written them.
- **How it showed:** No reply came in 30 s.
- **Cause:** A block that was unavailable was asked for again without end.
- **Fix:** A feed that has waited 2 s for a block ends as `Unavailable` at the next failure, and after 10 s in any case.
- **Cost:** None.
- **Test:** `a_feed_ends_at_a_block_that_fails_to_come`.
