# Market-maker protection did not stop a block's liquidations from filling the maker

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A maker with a limit of 500 bid 935 in each of 20 markets. Twenty accounts were liquidated in one
block, and all 20 bids filled.

**Cause.** A maker that had tripped was swept once, after all of the block's liquidations.

**Fix.** Under rules 3 it is swept after each position that is offered to the book, as it is after each order.

**Cost.** In a crash, more positions find no bid and wait, or are deleveraged.

**Test.** `money::protection_pulls_a_maker_s_orders_between_one_liquidation_and_the_next` in the engine's tests.
