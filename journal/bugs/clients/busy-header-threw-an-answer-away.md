# A burst of public reads failed at a healthy venue

**Found by** an independent test of an earlier fix, by a model that had not written it. No release had the bug.

**How it showed.** Of 450 calls of `candles` at once, about 125 ended as `Unreachable`.

**Cause.** An answer with no height is followed by a query for the newest header. If that got `busy`, both were asked
again.

**Fix.** Both SDKs keep the answer and ask only for the header again, or take one that another query has got since.

**Test.** `an_answer_is_kept_while_the_query_that_dates_it_is_called_busy`, in the scripted tests of both SDKs.

**Cost.** None.
