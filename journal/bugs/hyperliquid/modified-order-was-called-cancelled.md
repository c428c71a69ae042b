# While an order was modified, its cloid was `canceled` and `openOrders` lacked it

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** One task modified a `Gtc` order five times a second, and another polled. About a quarter of ccxt's
  `fetch_order` calls said `canceled`, and as many lists were empty. The next answer was `open` again.
- **Cause:** A replace ends its old order at its commit, and places the new one at a seal. Both answers read only the book
  and the history, which have neither in between.
- **Fix:** The query `WorkingOrders` gives the asker's queued replaces with the resting orders, from one state, and both
  answers count them as open. If the history's newest order with a cloid was replaced, the look-up waits for that modify and
  begins again.
- **Cost:** One more query in the binary protocol, which reads through the block's queued messages. With over 4,000 of one
  link's modifies queued at once, those two answers wait, or get HTTP 429.
- **Test:** `an_order_is_not_called_cancelled_while_it_is_modified` and
  `a_modify_that_is_queued_as_the_last_page_is_read_shows_once`, in `crates/roles/hyperliquid/src/tests/open_orders.rs`, and the
  engine's `a_replace_is_a_working_order_from_its_commit_until_something_stops_it`.
