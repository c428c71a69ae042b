# Accounts that a price had saved still counted as bankrupt

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A halted market had a wrong price for 3 s, at which 40,000 longs were bankrupt. Seconds after it was put right the status
still counted most of them, and after the resume takes got `OpenInterest`.

**Cause.** No liquidation price says when a bankrupt account recovers, and a block reviewed only 128 that it could not close.

**Fix.** Under rules 5 they also get the steps that the search for newly distressed accounts leaves, up to 6,144.

**Cost.** A halt with thousands of bankrupt accounts costs each block those steps. The count can still lag by a block for every 1,200 of
them.

**Test.** `fixes::money::recovery_is_noticed` in the engine's tests.
