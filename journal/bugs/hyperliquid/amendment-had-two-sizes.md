# An amendment's `origSz` differed between the open orders and history

- **Who found it:** a review of the connector.
- **How it showed:** By reading: an amendment to 10 of an order that had filled 4 showed 10 while open, and 6 in history
  and `orderUpdates`.
- **Cause:** There the size was its own fills plus what was left, which leaves out what it inherited.
- **Fix:** An order that cannot be cut shows the size that it was sent with. For a reduce-only amendment, `OrderState`
  now says what it inherited, which tells that from a cut.
- **Cost:** 4 bytes in each `OrderState`. For a reduce-only amendment that did not rest or fill whole, the index walks its
  chain, once for each page, and `orderUpdates` makes one query.
- **Test:** `an_amendment_has_one_size`, `a_reduce_only_amendment_has_one_size` and
  `a_reduce_only_amendments_size_has_what_it_inherited_and_not_what_it_lost`, in `crates/roles/hyperliquid`, and
  `a_chain_of_reduce_only_amendments_inherits_its_fills_and_not_its_cuts`, in `crates/core/executor`. The last three fail
  without the fix.
