# A block that an archive follower kept was called too old, also once that was back

- **Found by:** an independent test of feeds and queries, by a model that had not written them.
- **How it showed:** Feeds from it ended with `TooOld`, which is final.
- **Cause:** The executors' word stood while the follower was away, except for keys. The gateway then remembered it until
  its relay changed.
- **Fix:** At a gateway with a follower, "too old" stands only once the follower has said it. A missing block is remembered
  for a second.
- **Cost:** Such a gateway says `unavailable` of blocks that are truly gone, for as long as its follower cannot tell.
- **Test:** `nothing_is_too_old_while_the_follower_that_may_keep_it_cannot_say`,
  `a_block_that_was_too_old_is_served_once_it_is_back`.
