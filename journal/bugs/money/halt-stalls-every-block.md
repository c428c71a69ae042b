# One bankrupt lot in a halted market can stall the whole venue

**Found by** an independent test of the money rules, by a model that had not written them.

**How it shows.** 150 markets are at 100, with a leverage of 50. Dee has 3 and is long 1 of X, the first of a chain of
149 markets. Each of 148 accounts has 45, and is short 10 of one and long 10 of the next. 10,000 sound accounts have 15
each, and are short 1 of X and long 1 of the remaining market. X is halted, and all fall to 90. Executors then make 4
blocks in 3 s. An outsider's cancel-all, which took 7 ms, is `InDoubt` after 1.65 s, and the operator's `Resume` still
is after 21 s. The gateway's `/ready` says ok. Commit 4d97630 does not stall.

**Cause.** `settle_markets` has no budget in a halt, and calls `find_needs` afresh for each market that joins `held`. So
every block reads all accounts at risk 149 times.

**Fix.** Every search has a budget, in every state, and one that runs out holds profit back. After a long search, blocks
allow only quick ones until they have made up for it, so the average is bounded too. That does not
[freeze the venue](many-positions-freeze-every-market.md) again, since the doubt no longer lasts: the deficit is
[pledged](drift-in-a-halt-drains-cover.md), and the halted market settles.

**Cost.** In a stop, or a halt whose deficits take over 262,144 steps to pledge, all markets that have moved may stay
unsettled until it ends. On a busy machine, the block that pledged 58,000 deficits took 300 ms.

**Since replaced.** A halted market is now [frozen](path-of-prices-in-a-halt.md), and makes no pledges.

**Test.** `bounded_work::a_block_in_a_long_halt`, in the engine's unit tests, counts the rows that blocks read.
