# Giving up a lost store stopped trading, if a follower had the past

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** All seven replicas filled their disks from the follower, and made no span.
- **Cause:** They fetched newest first, spans are made oldest first, and nothing left a disk while any gap was open.
- **Fix:** A node with a store fetches oldest first, and pauses short of the reserve. A gap in the input holds nothing back.
  A node with no room makes a span from the store's own pieces.
- **Cost:** A peer of release 0.4.0 still offers its newest first.
- **Test:** `a_past_that_is_larger_than_the_disk_goes_from_a_follower_to_a_new_store` and
  `nearly_full_disks_that_each_have_a_gap_in_a_span_still_make_it`.
