# A hedged winner is liquidated while its pledge is out

**Found by** an independent test of the engine, by a model that had not written it. It is a limit.

**How it shows.** Wes has 42,000, and is short one open market and long another. Tom is his other side in the first, and is hedged in
a halted one. All fall by 8%, and everybody is solvent at the marks. Wes pledges 38,000 for Tom, and is liquidated in his other market.
The pledge comes back, but he has lost 3,000 to a low bid and 1,000 to the fund. With no halt he loses nothing.

**Cause.** A pledge is no part of its backer's equity. Until the halt ends, nobody knows whether Tom's hedge is worth anything.

**What was tried.** A backer was not offered to the book while it was sound with its pledges counted. Wes then kept his deposit. But
let his other market drift on over a deep book, and the halted one resume at its old price. He now runs out of money with his position
open, and the cover pays for a market that only drifted. A group that holds the halted market alone can arrange such a pledge.

**Why no rule removes it.** Those two courses are the same when Wes falls below maintenance margin, so a rule must treat them alike.

- If it leaves his position open, others bear its loss in the second.
- If it sells the position, he bears the book's price in the first. Waiving the penalty would only lessen that.
- If it closes the position by force at the mark, a trader on the other side loses a position, and maybe a hedge, though there is no
  deficit in that market.
- If it spares Tom, Wes needs no pledge, but [later prices then take others' deposits](rebound-repays-another-market.md).

So the loss stays with Wes. It is bounded like any liquidation's, by his lots' share of equity, and enough margin for that leg alone prevents it.

With no halt, a hedged winner bears its share of a plain deficit for good, which can be all that it has: 420, for a deficit of 600.

**Test.** `money::limits` asserts both bounds. `money::pledges::a_pledge_is_no_margin_for_its_backer` is the second course, and failed with the rule that was tried.
