# Each paid pledge finds a new quarter of the fund

**Found by** an independent test of the money rules, by a model that had not written them.

**How it shows.** The fund has 40,000, and outsiders have paid 70,000 of fees in Main. At a leverage of 50, Dee (2.1 a
lot) is long X against Hal (4.2), who is long Main against Tom (2.1). Both markets jump from 100 to 90, with no halt.
Five rounds, of 1,666, 1,400, 1,177, 990 and 832 lots, leave the fund 16,794, and the group gains 22,357. Plain deficits
in Main stop at 10,348. On commit 4d97630 the fund pays 10,800 in all.

**Cause.** The block's first `settle_markets` pledges to Hal, and Dee's deleveraging then bankrupts him. `draw_pledges`
subtracts from the raw cover. Unlike `draw_cover`, it does not first cut the cover to what was available.

**Fix.** One function makes every payment from a cover, pledged or not, and it cuts the cover first. And nothing is
[pledged](drift-in-a-halt-drains-cover.md) any more unless a market has to wait.

**Cost.** None.

**Test.** `money::halts::pledges_take_at_most_a_quarter_of_the_fund` and
`money::search::no_gang_takes_more_than_a_market_s_cover_in_many_crashes`, in the engine's tests.
