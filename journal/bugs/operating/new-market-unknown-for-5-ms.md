# The JSON API could call a new market unknown for 5 ms

**Found by** a model that read the code after an independent test of the operator's tools.

**How it showed.** In a test, a market was called unknown on the word of a fetch that had begun before it was missed.

**Cause.** To bound the cost of misspelt symbols, any fetch of the last 5 ms counted as current.

**Fix.** Answers, feeds and HTTP requests wait those 5 ms out, and fetch again. So a market that a gateway has shown in
JSON is known there from then on.

**Cost.** An HTTP request with a misspelt symbol is refused up to 5 ms later.

**Test.** `a_market_is_called_unknown_only_by_a_fetch_that_began_after_it_was_missed` in the API's tests.
