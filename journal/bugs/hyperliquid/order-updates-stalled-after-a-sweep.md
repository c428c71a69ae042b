# `orderUpdates` was silent for over a minute if it began just after a large cancel-all

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** After a cancel-all of 20,000 orders, a new channel said nothing of a new order within 60 s.
- **Cause:** Each swept order was looked up by name, and each such look-up reads all the orders that were placed at
  about the same time.
- **Fix:** More than a few are first sought in the pages of the account's history.
- **Cost:** None.
- **Test:** `the_orders_of_a_large_sweep_are_read_by_pages`, in `crates/roles/hyperliquid`.
