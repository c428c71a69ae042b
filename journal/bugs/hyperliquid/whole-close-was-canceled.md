# A close that was larger than its position was `canceled`, with a remainder

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** A reduce-only sale of 2 closed a position of 1 on arrival, and was shown with 1 left of 2.

**Cause.** No block says how much such an order lost.

**Fix.** What it left unfilled is bounded by the position after its last fill. That also corrects old blocks, which a
new record would not.

**Cost.** Such an order's status reads the account's fills since.

**Test.** `test_a_close_leaves_out_what_it_lost_on_arrival`, in `tests/hyperliquid/test_closing.py`.
