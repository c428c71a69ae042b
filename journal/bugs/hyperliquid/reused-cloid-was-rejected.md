# `orderStatus` said `rejected` of a reused cloid whose newest order had filled

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** A `Gtc` order was cancelled by its cloid before its reply, and an `Alo` order with that cloid then
  rested and filled.
- **Cause:** The look-up took the last record. A queued order that is cancelled gets its record at the seal, and a
  post-only order at its commit, which is sooner.
- **Fix:** A rejected order hides none with a later key. A modify that has missed its order uses the same look-up.
- **Cost:** After a rejected order the look-up reads on to the order before, for up to 1 s of blocks before its nonce.
- **Test:** `a_rejected_order_hides_only_those_that_were_signed_before_it`, in `crates/roles/hyperliquid`, which fails
  without the fix.
