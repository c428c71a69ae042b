# The audit passed any transfer of up to a tick a lot between the two sides of a forced fill

**Found by** an independent test of the rules for deficits, by a model that had not written them.

**How it showed.** Four made-up fills that the `fees` check used to catch passed it, in a history with no funding.

**Cause.** Deleveraging at a settled value between two ticks books the rest as fees. The check's exception for that asked
for neither deleveraging nor funding, and allowed any amount and direction.

**Fix.** The fill must be deleveraging, and each fee must be what the market's last funding rate leaves after whole ticks.
A second test found that this still passed such fees for ever after a rate, and at any price. So price and fees together
must now be an oracle's price from before the rate plus its payment, and open interest must not have grown since.

**Cost.** None.

**Test.** The audit's plants `a_forced_fill_moves_money_between_its_sides`,
`deleveraging_pays_funding_that_was_settled_long_ago` and `deleveraging_pays_funding_on_a_price_that_never_was`.
