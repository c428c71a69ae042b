# With over 1,000 open orders, one that was modified could show twice

- **Who found it:** a review of the connector.
- **How it showed:** By reading: Hyperliquid's `openOrders` could have both the old `oid` and the new.
- **Cause:** The orders are read in pages, and blocks are sealed in between.
- **Fix:** The orders that ran meanwhile are read from the history, with what each replaced. One that has ended is left
  out if its successor is listed. A first fix went by labels, and [lost
  orders](open-orders-lacked-shared-labels.md).
- **Cost:** With over 1,000 open orders, the answer waits for one block and needs the index.
- **Test:** `an_order_with_no_cloid_that_is_modified_between_pages_shows_once`, in `crates/roles/hyperliquid`, which
  fails without the fix.

**Since 0.4.0** there are no pages to join: [the list is of one instant](modified-order-was-gone-to-other-links.md).
