# A deficit of 1 took 10,000 from the winner

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A million lots closed a whole tick from the mark, and the bankrupt account withdrew 9,999.

**Cause.** The price of deleveraging was rounded up to a tick, and nothing gave back what was over.

**Fix.** Under rules 5 the rest goes back as the two sides' fees. At most a millionth a lot stays.

**Cost.** Most deleveraging fills now show a fee, and a rebate of the same size.

**Test.** `fixes::money::exact_relief` in the engine's tests.
