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
- **Still open:** With over 1,000 open orders, another key's queued modify is left out. A link cannot ask when that has run,
  so it could not keep the old order from showing beside it. And `historicalOrders` lacks a successor that ends between its
  two reads, as when it is modified again. No fix of either was tried.
- **Test:** `the_history_shows_a_queued_modify_as_open` and `another_keys_modify_is_open_and_is_not_waited_for`, in
  `crates/roles/hyperliquid/src/tests/open_orders.rs`, and the engine's
  `an_agents_replace_is_a_working_order_of_the_account_and_a_strangers_is_not`. What is still open is shown by
  `known_issue_another_keys_modify_is_open_among_many_orders` and
  `known_issue_an_order_that_is_modified_again_is_open_in_the_history`.
