# `/info` ignored `dex` and `aggregateByTime`

**Found by** an independent test that tried other systems' public bug reports, by a model that had not written it.

**How it showed.** A client that added up its dexes counted the position twice.

**Cause.** Only some questions read those fields.

**Fix.** Every question and subscription is checked for options that are not offered.

**Cost.** Those get HTTP 422.

**Test.** `test_an_option_that_is_not_offered_is_refused`, in `tests/hyperliquid/test_history.py`.
