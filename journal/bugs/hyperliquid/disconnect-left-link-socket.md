# `disconnect` left a link's WebSocket open

**Found by** an independent test of the operator's tools, by a model that had not written it.

**How it showed.** The socket was told of an outage, and logged in again.

**Cause.** Every closing by the gateway was taken for an outage.

**Fix.** A socket with a token watches its link's connection, and closes when that is logged out.

**Cost.** None.

**Test.** `test_disconnect_closes_the_sockets_of_a_link`, in `tests/hyperliquid/test_outcomes.py`.
