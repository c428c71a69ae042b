# One failed read or write deleted the whole index of the past

- **Found by:** a reading of every place that takes a disk's error for permanent, by a model that had not written them.
- **How it showed:** After one `EIO`, a timeout of a network disk or a thread that could not be started, the index was made again
  from block 1. With `discard_beyond_mb`, the rows of discarded blocks were gone.
- **Cause:** Every error but a permission, a limit on files or a full disk counted as damage.
- **Fix:** Errors of a network or a busy system say nothing of a file. After `EIO` the index looks for a file that cannot be read. It
  is made again only once the same file has failed every look for ten minutes.
- **Cost:** With a real bad sector, pages that need it are `unavailable` for ten minutes longer. A look may read the whole index,
  and looks get a twentieth of the reader's thread at most.
- **Test:** `an_error_that_passes_does_not_cost_it_what_it_has_stored` and
  `it_is_made_again_only_once_a_file_has_been_unreadable_for_long`.
