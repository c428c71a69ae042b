# After the clock was set back, a link's requests were called expired

**Found by** a model that read the code for uses of the clock.

**How it showed.** In a scripted test, a request with a fresh `expiresAfter` was turned down.

**Cause.** A link's connection read the venue's time at most every 10 s, and after the request that needed it.

**Fix.** It reads it every second and before the request, and again before it calls a request expired. A nonce that
seems to lie ahead is looked up, since it may have run.

**Cost.** One ping a second on each connection in use.

**Test.** `a_request_does_not_expire_by_a_clock_that_has_been_set_back`, in the Hyperliquid crate.
