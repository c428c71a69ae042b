# `close_position` said `filled` and left part of a very large position

- **Found by:** a review of the known issues, by a model that had not written the code.
- **How it showed:** By reading.
- **Cause:** An order has at most 2^32 - 1 lots, and a position can have more.
- **Fix:** A close of that size that fills is `lapsed`, which tells the agent that some may be left.
- **Test:** `test_a_position_that_is_larger_than_any_order_is_not_called_closed`.
- **Cost:** A position of exactly that size is closed, and called `lapsed`.
