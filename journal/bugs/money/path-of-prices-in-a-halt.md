# Who bore a deficit depended on the path of prices in a halt

**Found by** independent tests of the engine, by a model that had not written it, and by the money search.

**How it showed.** A winner in a halted market spent that profit, the price came back, and someone who had only won back
a loss paid out of its deposit. A debtor withdrew an uptick, and another market's winners bore it. Against one jump to the
same prices, swings of four halted markets changed what somebody was left with in 1,741 of 4,000 seeds. A halt that
bankrupted tens of thousands of accounts also held back the open markets.

**Cause.** A halted market was settled as it moved, with its deficits pledged. That made each of its prices final. Three
designs had tried to undo the consequences one at a time.

**Fix.** A market in which nobody can trade is frozen, and is not settled at all. Every deficit is measured with it at its
settled value, and the halt is one jump when it ends. Its prices in between enter no amount that is made up, no funding and
no margin that is let go. Its own deficits need no work until then, however many there are.

An account that needs frozen profit for a loss in an open market is deleveraged there, but owes what it was given, and gives
that back if the profit is real. At first it was spared the closing while that profit looked good, which
[had holes of its own](rebound-repays-another-market.md).

If a hedger's open loss is paid out and the halted price comes back, only the halted market is left to pay. So either the
open market waits, or its winners do, or the hedger is closed. Two simpler rules were set aside:

- Deleveraging with nothing given back lets [a sound account keep an outsider's money](doubt-taken-for-a-deficit.md).
- Leaving the open market unsettled lets [one small hedger stop its trading](small-account-freezes-open-markets.md).

A halted price still decides *when* positions in open markets are closed, since a loss there must shield no other position.

The search found three mistakes in the new rule before it landed. Funding in a frozen market was not held back for one
block. An account that was negative only by a halted price kept an open market unsettled (seed 4,532 of the upgrade), and
two units went round a ring of debtors in every block. It also showed that an upgrade moved a calm market's settled value by
its funding where entry prices explained the deficit (seed 1,099 of the long chain, which passed under the old pledges).

Comparing each path with one jump showed another. In a jump of several markets, an account that might yet be bankrupted held
only the markets of its greatest losses. A one-lot account's deficit could so decide which markets shared a deficit of 6,650
(seed 6,304). It now holds all in which it has lost, until liquidation has caught up.

With sparing, two of 100,000 seeds still differed from one jump (78,468 and 97,037). In the second, a one-lot account was closed sooner,
which changed the order in which others were deleveraged when the halt ended. Without it, all end alike to the last unit. A loss
in a halt can still get a position elsewhere closed sooner, and like any trade that changes what its account has when the halt ends.

**Cost.** A hedge in a frozen market does not keep the other leg from being closed. In any halt, stop or
reopening, both sides' initial margin holds back the move, even if nobody is bankrupt. A winner in an open market may wait
for part of its profit until the halt ends. A debtor's deposit goes first to those who made up its deficit. An owner's
opposite account now bears its share lot for lot, as without a halt, where it used to pledge all that it had won.

**Test.** In the engine's tests: `money::paths`, `money::pledges`, and the search's
`no_swing_of_several_halted_markets_moves_a_deficit`, which plays each seed twice and compares every account with one jump.
That one, and the new and changed tests in those two files, were seen to fail under the old rule. The seeds above failed
before their fixes.
