# A throttled maker was shown as not throttled, and its figures jumped

**Found by** a trial of the operator's page in a browser, by a model that had not written it.

**How it showed.** At a capacity of 100, 108 of a maker's 124 mass quotes were rejected with `cancels_only`. The page and
`admission_throttled_total` showed no throttle. The row of a sender that bursts went between absent, 0%, 22% and 100%.

**Cause.** Workers pass a little more than a share, and learn of the engine's refusals from their executors. A mass quote that
the engine cuts down to its cancels has run, so it is no refusal, and nobody told the worker. The same held for an order that
is rejected as `overloaded`. `trace` took its "throttled no" from the same counts.

The page's rates were over the 200 ms between two looks. A holder's offers were over 400 to 800 ms, and its refusals over
the last whole second, so their ratio meant nothing for a burst.

**Fix.** The gateway sees each such outcome once, and knows which worker passed the copy, so it tells that worker. An executor
knows neither. A worker counts offers and refusals over the same periods, for 5 s, and the page takes its other rates over 5 s.

**Limits.** Release 0.5.0 cannot read that message, so it is sent only once the upgrade is final. A take that was cut short
after some fills still counts as admitted.

**Test.** `the_counters_and_the_page_agree_with_the_outcomes_of_a_maker_that_bursts`. Before the fix the counter was 0, where
the outcomes gave 1,620.
