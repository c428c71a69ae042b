# `orderUpdates` called an open order's cloid rejected

- **Who found it:** An independent test of Hyperliquid's API, by a model that had not written it.
- **How it showed:** After a modify with `"a": true` of an order that had filled, the channel and `historicalOrders` showed the new cloid twice, first as `rejected`.
- **Cause:** The replace that missed was shown as an order of its own. Only the look-up by cloid left it out.
- **Fix:** All three leave it out, by one rule.
- **Test:** `the_replace_that_missed_is_shown_as_no_order`.
- **Cost:** None.
