# A halt can move a deficit from an owner's other accounts to an outsider

**Found by** an independent test of recent fixes, by a model that had not written them. It is a limit.

**How it shows.** One owner has four accounts in three markets. All fall by 30%, and one market is halted over the jump. An outsider
on the other side gives up 39,750 of its profit of 60,000, and 14,635 with no halt. The owner keeps the difference. Of 60 random
groups, 3 gained from the halt.

**Cause.** An owner's opposite positions take their part of its deficit first. Here that position was already closed, for a pledge
to another of its accounts whose gain was frozen. The pledge is repaid after the halt, and nothing then charges it with the deficit.

**Why it stays.** The 39,750 is one account's own deficit, and the outsider is all that is left of its other side. One owner can put as much on
outsiders with no halt, by hedging in a related market. While hedged accounts were spared, this case came out right, but 6 of the 60 groups gained, and
[bystanders could lose their deposits](rebound-repays-another-market.md). So that rule stays out. As with
[two owners](two-owners-on-opposite-sides.md), the outsider loses at most its profit from the jump.

**Test.** `money::limits::a_halt_lets_an_owner_put_an_account_s_deficit_on_an_outsider_and_no_more`, in the engine's tests.
