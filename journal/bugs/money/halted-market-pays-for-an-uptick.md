# One uptick made a halted market bear another's deficit, though it ended where it began

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** Dee was long in two halted markets. One fell by 30%. The other rose by 0.8% and came back. Its short,
who could not leave, lost 73,000 of its deposit, and the first market's winner paid nothing.

**Cause.** The uptick was settled, and paid for Dee's loss. The way back then counted as a new loss, and the short's
recovery as profit.

**Fix.** The engine keeps how far each halted market has moved since anybody could trade in it. A loss that only takes
back profit from the same halt bears a deficit last. The debtor's other halted markets are asked first, for profit that
was settled earlier in the halt, through up to 64 hedged accounts.

**Cost.** Profit from a halt is not final until the halt ends. The state of rules 3 has one more number for each halted
market that has moved.

**Since replaced.** That left profit from a halt free to be spent, and markets that swung together still moved deficits.
So did seed 29,288 of the search, with one market swinging, which was never traced. A halted market is now
[frozen](path-of-prices-in-a-halt.md), and makes no pledges.

**Test.** `money::paths::a_halted_market_that_ends_where_it_began_bears_no_deficit`, in the engine's tests, and the
search's `no_swing_of_several_halted_markets_moves_a_deficit`.
