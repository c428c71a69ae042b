# Before `set-clock`, a cancel could run twice or out of order, and later "never ran"

**Found by** an independent test of an earlier fix, by a model that had not written it. No release had the bug.

**How it showed.** After an outage of 6 minutes, a delayed `scheduleCancel` undid a newer one. A cancel that had
succeeded was told, after `set-clock`, that it never ran. One resend cancelled a new order.

**Cause.** Such a cancel ran under a stand-in key, which depended on when each copy arrived.

**Fix.** [It runs under its own key](../../cancels-ahead-of-the-clock.md), which rules 5 take from the future while the
clock is unconfirmed. Stand-ins are gone.

**Cost.** Until `finalize` these cancels are turned down, as in 0.4.0.

**Test.** `fixes/orders/early_cancels_run.rs` of the engine, and
`only_a_links_cancel_may_be_ahead_of_an_unconfirmed_clock_and_only_so_many` of the gateway.
