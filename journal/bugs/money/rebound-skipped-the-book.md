# One wrong price after a fall closed winners past a bid

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A long was bankrupt at a mark of 80, and a bid of 91 would have covered it. One price of 86 came in the same block. The
winner's sound position was closed by force, and the bid got nothing.

**Cause.** A position that a pending price favours is kept off the book, so that a friend cannot take that gain. But one that had lost still
closed at once.

**Fix.** Under rules 5 its pool waits for that price to act or be withdrawn, if the pending prices help it as a whole. It shares the
market's one wait of 2 s.

**Cost.** In a rebound a market can stay unsettled for 2 s longer. A price that is pending when that wait is spent still keeps the position
off the book.

**Test:** `money::pending::one_wrong_price_after_a_fall…` in the engine's tests, and the model.
