# Ended subscriptions blocked their owner's and all visitors' reads for minutes

- **Who found it:** an independent test of the gateway, by a model that had not written it.
- **How it showed:** after a second of subscribing again and again, by a minted key or by visitors, every query of the
  owner or of a new visitor was `Unavailable`.
- **Cause:** the executor had one queue for a holder, and one for all visitors, and built every snapshot in it, long
  after the gateway had given up.
- **Fix:** a holder's keys take turns, and so do visitors' connections. A query is dropped once its gateway no longer
  waits, and the gateway forgets the check of a subscription that has ended.
- **Cost:** none.
- **Test:** `a_pile_of_queries_delays_no_other_key_or_visitor_and_is_dropped_once_nobody_waits` of the executor.
