# A request that had filled was turned down once its agent had ended

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** A resend was told that its signer is unknown, as a request is that never ran.

**Cause.** The signer was judged by the present list of agents, before any key was looked up.

**Fix.** The keys of an unknown signer's request are looked up, once the blocks have reached the present. If one is
taken, the request is answered from look-ups alone.

**Cost.** A bad signature waits for a block and some queries, after it has left the queue that good ones use.

**Test.** `test_a_request_keeps_its_outcome_once_its_agent_is_replaced`, in `tests/hyperliquid/test_authority.py`.
