# A venue that left rules 4 followed the wall clocks however far

- **Found by:** a folder that 0.4.0 had stopped nine minutes before. No release had the bug.
- **How it showed:** The venue leapt by 552 s and traded, where it should have waited for `set-clock`.
- **Cause:** A primary took any block that was sealed in a cold start for the first of an epoch. With no plan, it then let the clock pass whatever
  that start might have undone. The block that ends old rules is sealed in a cold start too.
- **Fix:** A start begins an epoch only if the last block that traded is of an earlier one.
- **Test:** `a_venue_that_0_4_0_stopped` and the others of `tests/upgrade/rules_4.rs`, which wait for the venue to ask for `set-clock`.
