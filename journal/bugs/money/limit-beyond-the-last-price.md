# A bankrupt position was sold at the last price that there is, and its account stayed negative for good

**Found by** `money::extremes`, in 4 of 20,000 seeds.

**How it showed.** A short was bankrupted by a rise from a price of one tick, and charged funding at the new mark. It bought its lots back from an order at one tick, which left it the
funding as a debt with no position behind it. A long at the highest price did the same.

**Cause.** Making up the deficit needed a price below one tick. The limit for the book was cut to the range of prices, which made it worse than was needed.

**Fix.** Such a position is not offered to the book. Deleveraging can book the rest as a fee. The reference model had the same cut, so it agreed with the engine.

**Test.** `money::extremes::a_bankrupt_position_that_needs_a_better_price_than_there_is_stays_off_the_book`, in the engine's tests.
