# A mark that wobbled in a halt moved an owner's own pledge onto the fund

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** One owner was long 10,000 lots in one account and short 8,000 in another. The halted market fell to
90, and went to 90.80 and back 40 times. The fund paid 64,000, and the owner gained 43,340 from the fall.

**Cause.** Each fall asked the owner's account and then the cover. Each rise gave everything back to accounts, the
owner's among them, before the cover.

**Fix.** A rise first gives the owner's accounts what they lose by it. The rest goes back in the reverse of the order in
which it was taken: to other winners, the cover, and the owner.

**Cost.** None. A fall in steps can still leave the cover more than one jump would, up to the share of the lots that the
owner has not hedged. That is what it pays without a halt.

**Since replaced.** A halted market is now [frozen](path-of-prices-in-a-halt.md), and makes no pledges.

**Test.** `money::paths::a_mark_that_wobbles_leaves_an_owner_s_share_with_it`, in the engine's tests, and the search's
`no_swing_of_several_halted_markets_moves_a_deficit`.
