# A bracket that had filled was called failed by a gateway of 0.4.0

**Found by** an independent test of an earlier fix, by a model that had not written it. No release had the bug.

**How it showed.** ccxt's bracket with a `clientOrderId` filled at a new gateway. Resent to an old one, it got errors.

**Cause.** The new gateway left the shared cloid off the exits, so the old one did not recognise their messages.

**Fix.** Until rules 5 are required, a trigger order's message is made as 0.4.0 made it.

**Cost.** Until `finalize`, a group with one cloid is a "duplicate", as in 0.4.0.

**Test.** `a_shared_cloid_is_left_out_only_once_every_gateway_would_and_the_reply_says_so`, in
`crates/roles/hyperliquid`.
