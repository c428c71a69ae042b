# A halt held back an open market that had no cover

**Found by** the model that wrote the first pledges, and again by an independent check of a whole record under faults.

**How it showed.** Ann was bankrupt in a halted market. Tom needed his profit there to pay Wes in an open one, which had
no cover. Until the halt ended, that market held back margin and rejected takes with `OpenInterest`.

**Cause.** Nobody knew who would bear Ann's deficit, so every winner who might had to stay.

**Fix.** The deficit is [pledged](drift-in-a-halt-drains-cover.md) by Tom, who is then deleveraged in the open market
at once. Both markets settle.

**Cost.** Ann's own equity still shows as negative until her market reopens, since her position may not be closed and no
money moves on a price that the operator distrusts.

**Since replaced.** A market settled only once all its deficits were pledged, in one search, and 100,000 were too many. A
halted market is now [frozen](path-of-prices-in-a-halt.md), and its deficits need no work until it reopens.

**Test.** `money::pledges::a_halt_holds_back_no_open_market_that_has_no_cover`, in the engine's tests. Each seed of the
search also checks it before it ends its halts.
`no_number_of_deficits_lets_a_halt_hold_back_an_open_market` has more deficits than a search has steps.
