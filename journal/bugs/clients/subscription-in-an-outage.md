# A private subscription that was made in an outage never began

**Found by** an independent test of the clients, by a model that had not written it.

**How it showed.** ccxt.pro's `watch_orders` raised once and then stayed silent for good.

**Cause.** The subscription was dropped with the same error that means "it will resume". It also held up the socket's
cancels.

**Fix.** Subscriptions are set up by a task of their own, which tries again, and begin at the block where they were
asked for.

**Cost.** None.

**Test.** `a_socket_is_told_the_truth_through_an_outage_and_a_stop`, in `tests/clients/hyperliquid.rs`.
