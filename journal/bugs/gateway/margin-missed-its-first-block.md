# A margin feed missed what its first block did

**Found by** an independent test that subscribed while a withdrawal was on its way. In 15 of 60 tries the feed gave the old balance for
the withdrawal's own block, and nothing more for up to 128 blocks. A feed that resumed at another gateway did the same.

**Cause.** The query that opens the feed is answered as of the newest sealed block. The gateway held that view until the feed's first
block came, and sent it under that block's height, without looking at the block's records.

**Fix.** A view is sent only for a block that it holds in full. Otherwise the gateway asks again.

**Test.** `a_margin_feed_shows_what_its_first_block_did`.
