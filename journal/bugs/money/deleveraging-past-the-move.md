# Rounding to a tick, or a deficit from funding, closed positions further from the mark than their market had moved

**Found by** a model that tested the executor and had not written it, from reading the code. The engine's search then
showed both forms.

**How it showed.** Where a tick was more than a lot's margin, a price that was rounded up bankrupted the other side. An
account that funding had drained was deleveraged in all its markets by value, though none had moved.

**Cause.** The price had no bound, and funding was not counted as something that a market's winners had gained.

**Fix.** Funding moves a market's [settled value](bankrupt-closed-against-bankrupt.md), and no price passes that. A
fill at a settled value between two ticks books the rest as the two sides' fees. The value is kept in billionths: in whole
units, the search found that up to a unit for each lot could go astray.

**Cost.** A forced fill can carry a fee and a matching rebate, of less than a tick a lot.

**Test.** `money::deficits::a_deficit_from_funding_comes_out_of_that_funding_to_the_last_unit`, and `money::search`, some
of whose markets have a tick of 2.5%, in the engine's tests.
