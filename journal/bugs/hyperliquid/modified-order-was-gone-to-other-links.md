# While an order was modified, another link's `openOrders` and its own `historicalOrders` had no open order

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** One task modified a `Gtc` order in a loop. A second link of the account got an empty list in 51 of 251
  calls, and ccxt's `fetch_orders` on the order's own link had no open order in 19 of 128.
- **Cause:** `WorkingOrders` gave only the asker's queued replaces, beside the whole account's resting orders.
  `historicalOrders` read only the history, which has the old order's end before it has the new order.
- **Fix:** The query gives the queued replaces of the account's owner and agents, [if the asker may see
  them](agent-saw-the-owners-take.md). Where the history has an order that was
  replaced and lacks its successor, `historicalOrders` adds that from the open orders.
- **Cost:** `historicalOrders` then reads the open orders too. The limit of 4,000 queued modifies is now the account's.
- **That was not enough:** With 1,051 orders, 85 of 303 lists on a second link still lacked the order, and 36 of 227 histories had
  none open. Each answer was stitched from reads at several heights, and each patch covered one seam.
- **Second fix:** The engine gives up to 5,000 orders in one answer, and beyond that the list is refused. `historicalOrders` takes
  the open orders from that answer, and from the history only those placed up to its height. If one of these had ended in the block
  that was open, it waits for that block. The paging, its wait and the search for replaced orders are gone.
- **Test:** `test_an_order_that_is_modified_in_a_loop_is_open_once_in_every_list`, in `tests/hyperliquid/test_history.py`, and
  `an_order_that_is_modified_again_is_open_once_in_the_history`.
