# After a restore that undid a clock that was ahead, the store was taken for a drill's

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** `verify` and `backup --from` refused it, and advised the path of the history that was undone.
- **Cause:** The undone blocks had later times than the new epoch's.
- **Fix:** Blocks that are dated over a minute ahead of the reader's clock do not count, and the advice names both paths.
- **Cost:** A drill in the live prefix of a venue whose clock is that far ahead is not noticed.
- **Test:** `a_second_drill_in_the_store_is_not_taken_for_the_venue_either`.
- **Still open:** Undone blocks that are dated after the new epoch's newest still count, unless they are over a minute
  ahead of the reader's clock. By their times they look like a venue that went on beside a drill, so `verify` asks for the epoch's
  path until the new blocks pass them. Taking a drill for the venue would be worse.
  Dropping the minute's allowance would do just that on a reader whose clock is some seconds slow. The times at which the store
  took each file could tell the two apart. That was not tried: no listing carries them, and a copied bucket has other ones.
  `known_issue_the_store_is_read_at_once_after_undoing_blocks_that_were_dated_ahead`, in the executor's `epochs.rs`, shows it.
