# A resent `batchModify` by cloid reported modifies that had run as failed

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** 17 to 36 of 100 items got `too many queries` at an idle venue.

**Cause.** All items looked up their first outcome at once, and a failed look-up became the item's error.

**Fix.** What the items share is read before any is sent. Look-ups run 16 at a time, and one that fails leaves the
request in doubt.

**Cost.** None.

**Test.** `test_a_large_modify_by_cloid_gets_its_first_outcome_again`, in `tests/hyperliquid/test_outcomes.py`.
