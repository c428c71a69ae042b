# A take that had waited, and whose key was ahead of the clock, had no certificate

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** `Certificate` answered `NotFound` for a take that had run, with a key about 3 s ahead.

**Cause.** The search went back from the outcome's block, and gave up at one that was over 1 s older than the key. A set-back
of the clock has the same effect.

**Fix.** It goes back until it finds the message, which must be there since it ran.

**Cost.** None.

**Test.** `every_page_by_time_is_a_plain_filter_of_all_the_rows_however_the_clocks_step` of the simulator ends by asking for the
certificate of every key that ran around a set-back.
