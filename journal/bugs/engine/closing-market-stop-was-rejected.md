# A market stop that only closed was rejected whole

**Found by** an independent test of an earlier fix, by a model that had not written it. No release had the bug.

**How it showed.** An isolated long of 100 had a market stop that was not reduce-only. With 99 lots bid near the mark
and 1 far off, it got `Margin`, and sold nothing.

**Cause.** An order that would trade beyond its margin is now rejected, unless it is a market order that only closes. A
firing turns a market stop into an immediate-or-cancel order, so it lost that exception.

**Fix.** The firing moves the limit of such a stop in, as far as its margin needs.

**Test.** `limit_is_kept::a_market_stop_that_only_closes_takes_what_it_can` in the engine's tests.

**Cost.** Such a stop can fill in part.
