# A stopping gateway did not answer orders posted over Hyperliquid's socket

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** 23 orders ran with no reply in 8 stops.

**Cause.** The gateway waited only for HTTP connections.

**Fix.** A socket stops reading, answers its posts and closes, and the gateway waits for that.

**Cost.** A stop takes up to 1 s more if a client does not answer the close.

**Test.** `a_socket_is_told_the_truth_through_an_outage_and_a_stop`, in `tests/clients/hyperliquid.rs`.
