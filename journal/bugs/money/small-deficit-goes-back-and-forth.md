# A small deficit went back and forth between two hedged accounts, and held their markets for hundreds of blocks

**Found by** the money search, at seed 47,598 of its hedges in a halt, alone among 50,000.

**How it shows.** After a jump of two markets, two accounts hold opposite hedges in both, and one lacks 1.66. Both markets
stay unsettled for about 540 blocks, where the search allows 200. It then ends by itself, and nobody has lost more than profit
from that jump. That seed has a 2,048th of the real budget, with which it ends in one block. With the real budget, a pair that had
next to no equity took 3 blocks for 10,000 lots and 366 for a million.

**Cause.** Each account has profit in doubt, so deleveraging closes only the two lots that make up the deficit. That
bankrupts the other by as much, which passes it back in the other market. No pledge is involved.

**Fix.** A deficit that [comes back](../../deficits.md#a-deficit-that-comes-back) goes last to accounts that it has emptied, and a closed ring closes at
once. Three rules had been set aside on paper:

- Netting the pair's positions in both markets at once does nothing for a ring of three.
- Passing over a winner that has no equity lets a hedged group put its share on outsiders, and needs a search with no bound.
- Closing all losing lots at once, against a pledge, takes far more than the deficit. That bankrupts sound hedged accounts, which
  was [a worse bug](doubt-taken-for-a-deficit.md).

**Test.** `money::search::all_settles_soon_after_hedges_in_a_halt`, and the rings of 2 to 2,000 accounts in `money::sharing`, in the engine's tests.
