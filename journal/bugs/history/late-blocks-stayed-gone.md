# Blocks that turned up after their span were never listed

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** Pages stayed `incomplete`, and one gateway served a block that another called too old.
- **Cause:** The manifest gained the pieces and kept its index. Other nodes kept the old manifest in their caches.
- **Fix:** A span's maker looks into the holes. If the store has blocks of one, it makes that span and all later ones again,
  since each index goes on from the last. A node clears its cache when its holes change.
- **Cost:** Two listings for each hole, for up to eight holes a span. An old hole takes long to heal.
- **Test:** `what_a_store_has_gone_back_on_is_gone_only_until_it_turns_up`.
- **Fates:** Only holes in blocks are tracked, so fates that are copied last were suspected of staying gone. In a trial of the cores they
  did not. They were made again from the input, and where the store had no snapshot either, the spans waited for them.
