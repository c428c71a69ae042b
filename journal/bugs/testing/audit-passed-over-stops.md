# The audit let most liquidations pass over a stop

- **Found by:** a reading of the tests and their history, by a model that had not written them.
- **How it showed:** By reading. No venue was seen to do it.
- **Cause:** The audit objected only if the liquidation filled at the mark or better, and paid a penalty. Most fill beyond the mark.
- **Fix:** It also objects at any price within the stop's own limit, if no price is pending and the penalty exceeds a taker's fees. The account
  could then afford the stop. A penalty is still needed: without one the account had no equity left for the fee, and
  [a stop trades only as far as its margin allows](../../../docs/trading.md#stops).
- **Cost:** None.
- **Test:** The plant "a position is liquidated beyond the mark, at a price that its stop could afford".
