# An upgrade in a crash misses solvent values that exist, so the fund or the savers pay

**Found by** an independent test of the money rules, by a model that had not written them.

**How it shows.** On commit 4d97630, 26 markets are at 100, with a leverage of 200. Dee (5,600) is long 10,000 of the
first. Each of 25 links (10,800) is short 10,000 of one market and long 10,000 of the next. Tom (5,600) is short the
last. Trading stops, all fall to 70, the venue is upgraded, and trading starts. The fund pays the 17th link 101,000, and
the group withdraws 101,080 more than it deposited. With no fund, five accounts stay negative, and a customer who never
traded cannot withdraw. If the first link also holds a lot in a market that never moves, an outsider there is made to
buy at 1,083.89 with the mark at 100. With 12 links, or no upgrade, the group gains nothing.

**Cause.** All are solvent at 100, the top of the recent marks. But `leave_recent_marks` finds new movers only once a
pass, so it follows about one link in each of 16 `PASSES`, and then settles for the least debt. The random search has
five markets, too few for such a chain.

**Fix.** A pass that finds a new mover is free, once for each market. So a chain is followed to its end, however many
markets it has.

That left the bystander paying 4,600. Links undid each other's moves, so the search fell back on any price in any market,
and its rounding moved the one with a single lot. Values now first move only away from the marks, and within the prices at
which positions were opened before they may take any.

**Cost.** Such an upgrade reads all accounts once for each link.

**Test.** `money::halts::an_upgrade_in_a_crash_follows_a_chain_of_any_length` and
`money::search::no_gang_gains_by_a_long_chain_in_an_upgrade`, in the engine's tests.
