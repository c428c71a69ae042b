# Orders that had expired kept takers from live ones

- **Who found it:** an independent test of the engine, by a model that had not written it.
- **How it showed:** For 0.1 s after 60,000 asks expired together, takes filled nothing and post-only bids got
  `WouldTake`.
- **Cause:** A block removes 4,096. The rest still crossed, and counted toward the orders that a take may meet.
- **Fix:** They are passed, as dead orders are: they leave the book at once, and their rows in their turn. They are not
  listed as open. Removing all at one seal was rejected, since any trader could then hold up every cancel. Views leave
  out their margin, and they are removed out of turn if they are in the way of their own account. A block searches 262,144
  orders for that, and then only accounts with up to 256. A second test found that stops and replaces had been left out,
  and a third that an owner could still replace its agent's.
- **Cost:** One new section of state, under rules 5.
- **Test:** The engine's `fixes/orders/expired_orders_give_way.rs`.
