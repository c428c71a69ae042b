# Rounding took a few millionths beyond a spent cover

**Found by** the search for money, in 4 of 25,000 seeds beside a stale market.

**How it showed.** Forced fills at the settled value paid out two millionths more than they took, in a market whose cover
was spent.

**Cause.** Funding can leave the settled value between two millionths. Each position is then worth it rounded up, which is
right, since its funding was rounded against it and the venue holds the difference. But an earlier fill at another price had
left the winners other sizes, which rounded up by more. Nobody had paid for that, and the fills at the settled value paid it out.

**Tried.** The first attempt took the millionth at those last fills, from whichever side had it. That also took it where
the venue did hold it, so a bystander lost a part of its deposit in `so_it_does_while_the_debtor_s_other_market_is_stale`.
It seemed that only a deposit or the venue could pay. The mistake was to look at the fill that pays, not at the one that gains.

**Fix.** Under rules 5 any fill in an unsettled market, forced or on the book, must leave the venue the unit by which it
rounds up. Its fees hold that if it has any, and that unit is no cover. Otherwise the side that gained at the settled value
pays it as a fee. One side always has, so nobody's equity there falls by it.

**Cost.** Such a fill has a fee of 0.000001, even for a liquidation's maker. The audit's check of fees allows just that
case, which it works out from the positions. Each fill has one more branch.

**Test.** `fixes::money::fills_pay_their_rounding`, and the seed in `rounding_takes_no_millionth_beyond_a_spent_cover`.
