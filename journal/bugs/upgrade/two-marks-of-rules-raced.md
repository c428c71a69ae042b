# A node that passed two versions at once marked its folder with the older

- **Who found it:** The test of a live upgrade from 0.5.0, on a busy machine.
- **How it showed:** After `finalize`, one primary's folders said `needs-rules-6` under rules 7, for good. So 0.6.0 would not have stopped before it opened their files.
- **Cause:** Each mark is written by a thread of its own. A node that restarted during `finalize` passed rules 6 and 7 within a millisecond, and the first thread came last.
- **Fix:** Marks are written one at a time, and never fall.
- **Tests:** `so_does_one_of_0_5_0` failed once. `a_mark_that_is_written_late_does_not_lower_the_rules` has that order, and did not run on the old code.
