# A region with only a follower set the whole venue's timers

- **Who found it:** an independent test of operating a venue, by a model that had not written it.
- **How it showed:** with a follower 160 ms away, blocks fell from 40 to 6.2 a second.
- **Cause:** the longest round trip was the largest in the whole table.
- **Fix:** it is the longest between replicas. Followers go by the whole table.
- **Test:** `a_region_with_no_replica_sets_only_the_followers_timers`.
