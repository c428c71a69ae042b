# A bankrupt hedger handed the leg that was about to win to the best order

**Found by** an independent review of the known issues, by a model that had not written them.

**How it showed.** It lacked 100 at the pending prices, so it was closed at the marks. A friend with the only ask gained 300,000, which an
outsider missed.

**Cause.** Deleveraging offered every position to the book at the mark.

**Fix.** Under rules 5 a position that a pending price favours is not offered, and closes against all its opposite holders. An account that
such prices would make sound [waits for them](slip-in-a-jump-liquidates.md) first, so the outsider now gets the 300,000.

**Cost.** A few more forced fills in a crash.

**Test.** `fixes::money::pending_gain_is_not_sold` and `money::pending` in the engine's tests.
