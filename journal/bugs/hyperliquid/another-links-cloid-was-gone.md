# `cancelByCloid` called another link's open order gone

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** A second link listed the order with its cloid, was told that it was gone and unknown, and it then
filled.

**Cause.** Lists showed every key's cloids, but cancels, modifies and `orderStatus` knew only the link's own.

**Fix.** A cancel or modify that finds nothing says if another key has that cloid open. `orderStatus` falls back on
other keys' open orders and recent fills.

**Cost.** A request that misses an order reads the open orders once, after its cancel has run.

**Test.** `test_another_links_order_is_not_called_gone_by_its_cloid`, in `tests/hyperliquid/test_authority.py`.

**Since.** [The fallback is gone](cloid-showed-another-links-order.md), and another key's cloids are not shown.
