# A deficit in a halted market is paid by a market that never jumped

**Found by** an independent test of the money rules, by a model that had not written them.

**How it shows.** All is at 100, with a leverage of 50. Dee (21,000) is long 10,000 of X against Hal (42,000), and they
are alone there. Hal is long 10,000 of Main against Tom (22,000). Outsiders have paid 70,000 of fees in Main. X is
halted and falls to 90. Main drifts to 90 in steps of 0.40, with a deep bid a tick below. When X resumes, the fund pays
38,200 and the group gains 36,800. With no cover, an outsider is made to buy at 93.61 and loses 36,100. Without the
halt, the fund gains. Commit 4d97630 does the same.

**Cause.** Maintenance margin counts profit in doubt, so Hal is never liquidated in Main while that loss grows past all
that he firmly has. X's deficit then takes the profit.

**Fix.** Pledges were turned round. They used to come from the cover of the *open* market, for a sound account, while
the halted market's deficit had no owner and so put all its profit in doubt. Now the deficit that waits is itself
pledged, by its own market's cover and winners, and counts against the backers' margin at once. The halted market then
settles like any other. Hal has what he would have without the halt, and is liquidated when he would have been. That one
rule also ends [the stall](halt-stalls-every-block.md), [stale pledges](pledge-outlives-its-loss.md) and
[the hold on open markets](halt-holds-back-open-markets.md).

Three simpler rules were set aside:

- Deleveraging in the halt. A halt is how an operator keeps a wrong price from closing positions.
- Counting no profit in doubt towards maintenance margin. One bankrupt lot would then get every hedged account closed.
- Paying the deficit at once. A wrong price in a halt would then move money for good.

The search used to trust pledges. It now ties each to its market's moves, keeps a market's cover to a quarter of the fund,
and has long chains, long halts and repeated crashes. On the old rules it finds this bug and the others that involve
pledges. On the new ones it found two more, both in rings of accounts that back each other: a deficit was counted again on
each round, and one that went round kept a third market unsettled. Their seeds are now tests.

**Cost.** An account that is sound at the marks is liquidated in open markets if its pledges leave it too little. If the
deficit is then paid by a deposit, that is not undone, just as it would not be without the halt. A pledged deficit is
paid through the fund, and not by a fill's price.

**Since replaced.** A halted market is now [frozen](path-of-prices-in-a-halt.md), and makes no pledges.

**Test.** `money::halts::a_market_that_only_drifted_pays_nothing_for_a_halted_one`, `money::pledges` and
`money::search::no_gang_gains_by_drift_in_a_long_halt`, in the engine's tests.
