# Two Hyperliquid requests shared one order, and both were told that it filled

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** Two agents signed equal orders in one millisecond. The replies added up to 32 BTC, and the position
was 29.6.

**Cause.** An order's key holds 12 bits of its request, and equal content under one key counts as a retry.

**Fix.** The content also says which request it is of: by a distant deadline, or by a label where the order needs its
deadline. Two requests can still share an order if they have the same nonce, the same near `expiresAfter`, and the same
cloid or old order.

**Cost.** About 10 bytes an order. The venue's other interfaces show the deadline or label.

**Test.** `test_no_two_requests_share_an_order`, in `tests/hyperliquid/test_outcomes.py`.
