# A start took 52 s after a week

**Cause.** All pieces lay in one folder, which a start listed ten times.

**Fix.** Older pieces move to subfolders, which are listed while the node trades. See
[history-in-the-store](../../history-in-the-store.md#a-start-that-does-not-list-the-archive).

**Test.** `a_replica_trades_before_its_old_pieces_are_listed_also_after_a_restore`.
