# Doubt spread through only three markets in a block, and the winner of the next could leave

**Found by** an independent test of the executor, by a model that had not written it.

**How it showed.** Five markets in a chain of hedged accounts fell, the first of them halted. The last held nothing back.
Its winner handed his position to a friend and withdrew, and the fund later paid 95,540.

**Cause.** Each step of the chain cost a search for distress, so a block made three. A market that they did not reach
forgot its recent marks.

**Fix.** A market is [settled](bankrupt-closed-against-bankrupt.md) only once the chain has been followed to its end.
That reads just the accounts whose triggers do not vouch for them. If that passes its budget, no market is
settled.

The same mistake had a second form. Held-back margin stopped a poor friend from taking the winner's place, but not a rich
outsider, who was then deleveraged for a profit that it never had. So nobody may add to the winning side of an unsettled
market.

**Cost.** An unsettled market is closed to new positions on one side. So that a halt cannot make that last, its deficits
are [pledged](drift-in-a-halt-drains-cover.md).

**Test.** `money::deficits::doubt_runs_the_whole_chain_and_its_last_winner_cannot_hand_over_to_an_outsider`, in
the engine's tests.
