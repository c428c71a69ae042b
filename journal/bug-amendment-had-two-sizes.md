# An amendment's `origSz` differed between the open orders and history

- **Who found it:** a review of the connector.
- **How it showed:** By reading: an amendment to 10 of an order that had filled 4 showed 10 while open, and 6 in history
  and `orderUpdates`.
- **Cause:** There the size was its own fills plus what was left, which leaves out what it inherited.
- **Fix:** An order that cannot be cut shows the size that it was sent with. History does not tell a cut from inherited
  fills, so the case of a reduce-only amendment is open.
- **Cost:** None.
- **Test:** `an_amendment_has_one_size`, in `crates/roles/hyperliquid`, and the `known_issue_` test after it.
