# A deficit in a halted market is paid by a market that never jumped

**Found by** an independent test of the money rules, by a model that had not written them.

**How it shows.** All is at 100, with a leverage of 50. Dee (21,000) is long 10,000 of X against Hal (42,000), and they
are alone there. Hal is long 10,000 of Main against Tom (22,000). Outsiders have paid 70,000 of fees in Main. X is
halted and falls to 90. Main drifts to 90 in steps of 0.40, with a deep bid a tick below. When X resumes, the fund pays
38,200 and the group gains 36,800. With no cover, an outsider is made to buy at 93.61 and loses 36,100. Without the
halt, the fund gains. Commit 4d97630 does the same.

**Cause.** Maintenance margin counts profit in doubt, so Hal is never liquidated in Main while that loss grows past all
that he firmly has. X's deficit then takes the profit.

**Not fixed.**

**Test.** `known_issue_a_market_that_only_drifted_pays_nothing_for_a_halted_one`, in
`crates/core/engine/tests/engine/money/known_issues.rs`, is expected to fail. It has no fees, and the fund pays 37,000.
