# After a restore that undid a clock that was ahead, the store was taken for a drill's

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** `verify` and `backup --from` refused it, and advised the path of the history that was undone.
- **Cause:** The undone blocks had later times than the new epoch's.
- **Fix:** At first, blocks that were dated over a minute ahead of the reader's clock did not count. Those less far ahead
  still did, so the comparison of times is gone, and readers are [told the epoch](../../rival-histories.md#the-store).
- **Cost:** After a restore, `verify s3://` needs the cluster file or the epoch's path.
- **Test:** `the_store_is_read_at_once_after_undoing_blocks_that_were_dated_ahead`.
