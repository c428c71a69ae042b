# One sender's order was taken for another's with the same key

- **Who found it:** an independent test of the engine, by a model that had not written it.
- **How it showed:** An owner's cancel removed its agent's order, and its own of that key then filled. Its amendment of
  a filled order replaced the agent's, and filled again. A cancel-many, and a stop that fired, each barred the key for
  every sender. An owner's cancel also put a row in `OrderChanges` for an order of its own that never was.
- **Cause:** Five places dropped the sender from an order's name, or stopped at the first order that had the key.
- **Fix:** A plain cancel that finds no resting order of its sender's ends all that its key can mean. A replace means
  the sender's own message whenever that is known. Cancel-many and firing bar a full name. The past takes a cancel's
  order from its `Removed` record, if it has one. A key that is over 12 s old is forgotten, so a replace then means the
  only order that is open under it.
- **Cost:** Rules 5. An owner's cancel of its agent's order writes two more rows, and one of its own queued order
  searches its agents. Rows that an index had already filed stay.
- **Test:** The engine's `fixes/orders/shared_keys_stay_apart.rs`, `cancel_many_names_sender.rs` and
  `firing_names_sender.rs`, and the past's `tests/events.rs`.
