# Each paid pledge finds a new quarter of the fund

**Found by** an independent test of the money rules, by a model that had not written them.

**How it shows.** The fund has 40,000, and outsiders have paid 70,000 of fees in Main. At a leverage of 50, Dee (2.1 a
lot) is long X against Hal (4.2), who is long Main against Tom (2.1). Both markets jump from 100 to 90, with no halt.
Five rounds, of 1,666, 1,400, 1,177, 990 and 832 lots, leave the fund 16,794, and the group gains 22,357. Plain deficits
in Main stop at 10,348. On commit 4d97630 the fund pays 10,800 in all.

**Cause.** The block's first `settle_markets` pledges to Hal, and Dee's deleveraging then bankrupts him. `draw_pledges`
subtracts from the raw cover. Unlike `draw_cover`, it does not first cut the cover to what was available.

**Not fixed.**

**Test.** `known_issue_pledges_take_at_most_a_quarter_of_the_fund`, in
`crates/core/engine/tests/engine/money/known_issues.rs`, is expected to fail. It has no fees, and the fund pays 22,441.
