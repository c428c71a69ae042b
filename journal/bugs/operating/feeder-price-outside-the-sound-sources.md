# The oracle's price lay outside the sound sources', with one of three wrong

**Found by** an independent test of the operator's new tools, by a model that had not written them.

**How it showed.** Sound sources said 50,000 and 50,550, and a wrong one 51,050. The price was 50,800.

**Cause.** The median was taken after the far readings were dropped, and a sound one can be far. The property test kept sound prices within 0.2%.

**Fix.** Enough readings must still agree, but the median is of all the fresh ones.

**Cost.** With one of three far off, the price is the nearer of the other two, and no longer their middle.

**Test.** `the_price_lies_between_the_sound_sources_however_far_apart_they_are` in the oracle's tests.
