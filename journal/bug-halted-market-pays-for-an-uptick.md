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

**Still open.** Profit from a halt can be spent before it ends. If the first market's winner has withdrawn it, or lost
it elsewhere even for a while, the second market pays as before. If the debtor withdraws the uptick, the first market's
winners now bear that, up to their profit in the halt. Only holding back all profit from a halt would prevent both, and
that would liquidate hedged accounts in the open markets.

The result is also not that of one jump. If several halted markets swing, one can be left with more of a deficit than was
lost in it. Repeated wobbles can pass pledges from one winner to another, and through a hedged one to a cover. With only one
market swinging, seed 29,288 of the search, alone among 30,000, still leaves too much there. Its cause is not known.

**Test.** `money::paths::a_halted_market_that_ends_where_it_began_bears_no_deficit`, in the engine's tests, and the
search's `no_path_of_prices_in_a_halt_moves_a_deficit`. The two `known_issue_` tests in `money::paths` are expected to
fail, as is the search's `known_issue_no_swing_of_several_halted_markets_moves_a_deficit`.
