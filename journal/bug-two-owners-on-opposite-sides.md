# Two owners on opposite sides gain from a jump, at other traders' cost

**Found by** the model that wrote the rules for deficits, which gave it in the manual as a limit. It is bounded, and still
open.

**How it shows.** Long and Short each put up 20,000 for 10,000 lots at 100. Ann is short as many against Bob, who is
rich. The mark jumps to 70. Long loses its 20,000 and is deleveraged against Ann, while Short keeps 300,000.

**Cause.** An account cannot lose more than it has, and the venue cannot tell who is in league with whom.

**Why no rule removes it.** Ann and Short have the same deposit, position and entry. Had Long been Ann's partner, the
venue would have seen the same accounts; who traded with whom can be hidden by passing positions through others. The
winners have gained 600,000, and the losers can pay 320,000. For neither possible pair to gain, each winner must get at
most the 20,000 that Long lost, and Bob must be let off 260,000 that he can pay. Bob could then open a tiny account
that goes bankrupt first, and so cap his own loss, which is the same gain by another road. Paying the gap from the fund
moves the cost there. Only margin for the whole jump removes it, and that is a leverage of 1 with no short positions.

**The bound.** Under rules 3 an outsider gives back at most its own profit from the same move in the same market, since
no price passes the [settled value](bug-bankrupt-closed-against-bankrupt.md) and nobody joins the winners meanwhile. Its
deposit and earlier profit are safe, and the fund pays no more than the market's cover. The pair gains nothing unless the
mark moves past all of one account's equity before liquidation can act. Accounts of one owner are netted first.

**Test.** `money::deficits::a_pair_s_deficit_costs_an_outsider_only_profit_from_the_same_jump` shows the bound, and
`known_issue_two_owners_on_opposite_sides_gain_nothing_from_a_jump` is expected to fail.
