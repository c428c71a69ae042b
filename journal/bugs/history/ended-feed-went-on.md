# A feed went on after `FeedEnded` for its id

- **Found by:** an independent test of feeds and queries, by a model that had not written them.
- **How it showed:** A `Subscribe` was refused as `Busy`, and the earlier feed's levels went on under that id.
- **Cause:** The allowance was checked before the old subscription was removed.
- **Fix:** It is removed first.
- **Cost:** None.
- **Test:** `a_subscription_that_is_refused_ends_the_one_that_had_its_id`.
