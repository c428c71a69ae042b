# Two Hyperliquid requests shared one order, and both were told that it filled

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** Two agents signed equal orders in one millisecond. The replies added up to 32 BTC, and the position
was 29.6.

**Cause.** An order's key holds 12 bits of its request, and equal content under one key counts as a retry.

**Fix.** The content also says which request it is of, by a distant deadline. A first fix did without that where the
order needed its deadline for `expiresAfter`, so two requests with one cloid or old order could still share. That time
now [travels beside the message](../engine/cancel-ran-after-it-expired.md). A modify by cloid whose key is taken compares
fingerprints, where it compared only the order's terms.

**Cost.** About 10 bytes an order. The venue's other interfaces show the deadline.

**Test.** `test_no_two_requests_share_an_order` and
`test_no_two_requests_share_an_order_that_has_a_cloid_or_an_old_order`, in `tests/hyperliquid/test_outcomes.py`.
