# A small deficit goes back and forth between two hedged accounts, and holds their markets for hundreds of blocks

**Found by** the money search, at seed 47,598 of its hedges in a halt, alone among 50,000.

**How it shows.** After a jump of two markets, two accounts hold opposite hedges in both, and one lacks 1.66. Both markets
stay unsettled for about 540 blocks, where the search allows 200. It then ends by itself.

**Cause.** Each account has profit in doubt, so deleveraging closes only the two lots that make up the deficit. That
bankrupts the other by as much, which passes it back in the other market. No pledge is involved.

**Fix.** None yet. It is not known whether earlier rules for unsettled markets did the same.

**Test.** `money::search::known_issue_all_settles_soon_after_hedges_in_a_halt`, in the engine's tests, is expected to fail.
