# A modify that was rejected for its tick or lot left the old order live

**Found by** an independent test that tried other systems' public bug reports, by a model that had not written it.

**How it showed.** The manual said that the old order stays cancelled, and it rested on.

**Cause.** The gateway turned the modify down before anything was sent.

**Fix.** It then sends the cancel alone.

**Cost.** None.

**Test.** `test_a_modify_with_bad_terms_cancels_the_old_order`, in `tests/hyperliquid/test_outcomes.py`.
