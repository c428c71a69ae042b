# An order in doubt was reported as turned down over Hyperliquid's socket

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** ccxt.pro raised `ExchangeError` during a pause of the primaries, and the order then rested.

**Cause.** Every failure of a post was written as `status: err`.

**Fix.** Doubt goes to the `error` channel, which ccxt takes for an unknown outcome, and then to the post as a reply of
type `error`.

**Cost.** ccxt also gives the error to the socket's other waiting calls.

**Test.** `a_socket_is_told_the_truth_through_an_outage_and_a_stop`, in `tests/clients/hyperliquid.rs`.
