# A slow fall in a halt used up the pledges with 3,000 bankrupt accounts

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A halted market fell in 200 steps. From then on an open market rejected takes with `OpenInterest`, and
six seconds after the halt 2,026 accounts were still negative.

**Cause.** There is a pledge for each pair of debtor and backer. Each step paired them up afresh, and each new debtor
shifted all the pairs after it.

**Fix.** Every debtor asks the backers that it has before any debtor turns to new ones.

**Cost.** Those backers come before winners with a better entry price.

**Since replaced.** A halted market is now [frozen](path-of-prices-in-a-halt.md), and makes no pledges.

**Test.** `money::paths::a_slow_fall_in_a_halt_makes_no_pledges_there`, in the engine's tests. Its 100 debtors had 2,133
pledges.
