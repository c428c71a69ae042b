# An isolated position silently moved in an order's limit

- **Who found it:** an independent test of the engine, by a model that had not written it.
- **How it showed:** With one isolated lot, an immediate-or-cancel order for 1,000 filled 1, though 1,000 were bid
  within its limit. Fill-or-kill got `CannotFill`.
- **Cause:** The limit of an order that cannot rest became the worst price that the position's margin pays for, and
  nothing said so.
- **Fix:** If that leaves it short of orders that rest within its own limit, it gets the rejection that this limit
  earns. Judging every such order by its limit would reject most closing orders of a leveraged position, whose far
  limits are never reached. A market order that only closes still takes what it can.
- **Cost:** Rules 5. An order that used to fill in part is now rejected whole, and must be sent with a nearer limit.
- **Test:** The engine's `fixes/orders/limit_is_kept.rs`.
