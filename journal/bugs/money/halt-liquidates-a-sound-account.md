# In a halt, an account that was sound at both prices was liquidated

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** It had 18,500 against 14,583 at the mark, and 46,000 against 19,167 at the settled value. Its liquidation
price was shown wrongly too.

**Cause.** The lesser equity was set against the greater margin.

**Fix.** Under rules 5 liquidation goes by the lesser of the two slacks. The index of liquidation prices keeps the greater
margin, so it only calls such an account up early.

**Cost.** None.

**Test.** `fixes::money::sound_at_both_prices` in the engine's tests.
