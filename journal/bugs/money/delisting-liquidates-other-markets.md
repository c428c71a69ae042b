# A delisting liquidated an account's positions in other markets

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** An account with equity of 5,500 lost a position that needed 1,250, in the block that settled its delisted
one.

**Cause.** The delisted position still counted for maintenance margin, but had no book to be sold on.

**Fix.** Under rules 5 a position with a final price needs no maintenance margin.

**Cost.** None.

**Test.** `fixes::money::delisted_needs_no_margin` in the engine's tests.
