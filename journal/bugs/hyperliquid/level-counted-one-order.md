# In Hyperliquid's books, a level's `n` was always 1

**Found by** its authors, who listed it as a limit.

**How it showed.** A level of many orders said that it had one.

**Cause.** The venue did not count them, and its feed has only sizes.

**Fix.** The engine counts each level's orders, and a query gives the best 20 with their counts. The feed's records are
hashed, so they stay as they are: the channels use them only to learn when to ask.

**Cost.** One more addition for each order and cancel, in a cache line that both already write. A book's message comes one
query later, at most every 10 ms, and less often while over 20 books change in every block.

**Test.** `test_a_level_counts_its_orders`, in `tests/hyperliquid/test_history.py`.
