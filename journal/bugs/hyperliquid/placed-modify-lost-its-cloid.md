# A modify with `"a": true` ran after the cancel of its cloid

- **Who found it:** An independent test of Hyperliquid's API, by a model that had not written it.
- **How it showed:** A modify that was held up arrived after `cancelByCloid` had succeeded. It placed an order with no cloid, which then filled.
- **Cause:** A replacement inherits its label from the engine. The order that is placed when the replace has missed inherited nothing, so the cancel's fence did not stop it.
- **Fix:** The gateway gives it the old order's cloid, which it reads from the history if the modify names an `oid`. That waits for rules 7, since a gateway of 0.6.0
  would take the new form for another request's and place the order again.
- **Tests:** `the_order_that_is_placed_instead_inherits_the_cloid…` and `copies_on_both_sides_of_finalize_place_it_once`.
- **Cost:** If the old order has traded within its 60 s, the new one is now refused as a duplicate, as it always was when it repeated the cloid. A new cloid avoids that.
  To place it with no cloid in that case would bring the bug back whenever a gateway stalls between two messages. To let it pass the hold needs a new kind of order in the engine.

An independent test of this fix found that a failed read of the old order became the item's error, though an earlier copy had placed it. The request is now in doubt. While the store is down that read
can still fail [for an order that another gateway placed](always-place-needed-the-store.md).
