# With over 1,000 open orders, one that was modified could show twice

- **Who found it:** a review of the connector.
- **How it showed:** By reading: Hyperliquid's `openOrders` could have both the old `oid` and the new.
- **Cause:** The orders are read in pages, and blocks are sealed in between.
- **Fix:** Of two orders with one `cloid` in different pages, only the later is shown. Nothing in a page ties an order
  with no `cloid` to the one that it replaced, so that case is open.
- **Cost:** None.
- **Test:** `an_order_that_is_modified_between_pages_shows_once`, in `crates/roles/hyperliquid`, and the `known_issue_`
  test after it.
