# While the store was down, a modify by `oid` with `"a": true` placed nothing

- **Found by:** an independent test of the last fixes of the clients, on real processes, by a model that had not written them.
- **How it showed:** It was called in doubt if its old order was placed long ago. 0.6.0 placed the new order.
- **Cause:** The new order inherits the old one's cloid, and once that order is gone only the block that placed it has the cloid.
- **Fix:** A gateway remembers the cloids of the last 16,384 resting orders that it has placed for a link.
- **Test:** `an_order_that_this_gateway_placed_passes_its_cloid_on_while_the_history_cannot_be_read`.
- **Cost:** About 1.5 MB for a link that has placed so many.

An order that another gateway placed still needs the history, and is still called in doubt. To place it with no cloid would leave an order that `cancelByCloid` cannot stop, which is worse.
