# A bankrupt hedger handed the leg that was about to win to the best order

**Found by** an independent review of the known issues, by a model that had not written them.

**How it showed.** It lacked 100 at the pending prices, so it was closed at the marks. A friend with the only ask gained 300,000, which an
outsider missed.

**Cause.** Deleveraging offered every position to the book at the mark.

**Fix.** Under rules 5 such a position stays open, and what the account is given elsewhere is a pledge. If the price acts, its gain repays
that. An account that the price would make sound [waits for it](slip-in-a-jump-liquidates.md) first. The first version closed the position
against its opposite holders. A second test showed that one wrong price then closed their sound positions, past a bid at the mark.

**Cost.** More pledges in a crash. A position that has lost, and whose rebound is pending, [waits for it](rebound-skipped-the-book.md) for up to 2 s, and then skips the book.

**Test.** `fixes::money::pending_gain_is_not_sold` and `money::pending` in the engine's tests.
