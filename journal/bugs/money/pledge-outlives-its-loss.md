# A pledge outlives its loss, and pays for markets where a group is alone

**Found by** an independent test of the money rules, by a model that had not written them.

**How it shows.** All is at 100, with a leverage of 50, and outsiders have paid 70,000 of fees in Main. Hal (62,000) is
short 10,000 of X against Dee (21,000), long 10,000 of Z against Zed (21,000), and long 10,000 of Main against an
outsider. X is halted. X and Main fall to 90. Then Main returns to 100 as Z falls to 90, and X resumes. Main's cover
pays Hal 18,000, though he closes Main at his entry, and the group gains 16,800. If Main never dips, or on commit
4d97630, it loses 500.

**Cause.** `release_pledges` frees a pledge only when the whole account is solvent. `find_needs` counts it against any
market's loss, and `draw_pledges` pays it towards any deficit.

**Fix.** A pledge is now [only for a deficit in its own market](drift-in-a-halt-drains-cover.md). What the debtor
regains there goes back to the backers first, in the block that settles the move, so it pays for no other loss.

**Cost.** A market with pledges reads them whenever its mark moves.

**Since replaced.** A halted market is now [frozen](path-of-prices-in-a-halt.md), and makes no pledges.

**Test.** `money::halts::a_pledge_ends_with_the_loss_that_it_was_for`, in the engine's tests. The search now ties each
pledge to its market's moves, and `no_gang_takes_more_than_a_market_s_cover_in_many_crashes` has such rebounds.
