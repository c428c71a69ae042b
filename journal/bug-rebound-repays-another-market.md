# A rebound in one market repays another market's backer

**Found by** an independent test of the fixes to pledges, by a model that had not written them.

**How it shows.** A spared account loses in two open markets, and the first comes back. Its winner lost 115,700 of its deposit at
its entry price, and a thinner one was closed though sound. Before the [fix for jitter](bug-jitter-moves-a-pledge.md) it lost
42,402, and the thinner one was not closed. That fix stays, since jitter needs only one market and its loss had no bound.

**Cause.** `shares_back` gives back the newest pledges first, whichever market has regained the money.

**Open, with no attempt yet.** Giving back the pledges of the market that has regained the money first may mend it.

**Test.** `known_issue_a_rebound_repays_its_own_market_s_backer_first`.
