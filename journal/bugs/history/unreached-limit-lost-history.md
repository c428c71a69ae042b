# With any `discard_beyond_mb`, a new disk never got the old history

- **Found by:** an independent test of the operator's tools, by a model that had not written it.
- **How it showed:** With a limit of a terabyte and 1.3 MB of history, a wiped replica held only blocks from 466 on,
  reported no gap, and gave a backup that verified.
- **Cause:** A limit was taken to mean that all before the first piece had been discarded.
- **Fix:** That holds only once the node has discarded something, or is within a tenth of its limit.
- **Cost:** A node that restarts just below its limit may fetch one piece and discard it.
- **Test:** `a_limit_that_is_not_reached_changes_nothing_for_a_new_replica`.
