# The JSON history hid a rejected order's terms

**Found by** an independent test of the feeds and queries, by a model that had not written them.

**How it showed.** An order that was rejected in a new market had `"order": null`, which says that the market does not
exist.

**Cause.** A market that was missing from the gateway's list was taken for one that never was.

**Fix.** That holds only if the list is current, or the order was rejected for its market. Otherwise the gateway fetches
the list again.

**Test.** `a_rejected_orders_terms_are_left_out_only_once_its_market_is_known_not_to_exist` in the JSON tests.

**Cost.** One more query of the markets, for such an order.
