# `userEvents` said that the venue had cancelled an order that had filled

- **Who found it:** An independent test of Hyperliquid's API, by a model that had not written it.
- **How it showed:** A reduce-only order that had been cut got `nonUserCancel` after its last fill. So did the orders of an agent that its owner revoked.
- **Cause:** Such a fill is followed by a removal of nothing, which was taken for a cancel.
- **Fix:** A removal of nothing is left out if the order has just traded. The size alone would not do, since a stop for the whole position has none either. Revocations are left out too.
- **Test:** `an_order_that_has_filled_or_whose_sender_was_revoked…`.
- **Cost:** None.
