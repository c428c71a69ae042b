# Two histories could have one epoch, and were mixed in the store

- **Found by:** an independent test of the operator's tools, by a model that had not written it.
- **How it showed:** A second restore from a saved cluster file chose epoch 10 again. Its nodes took the first one's
  pieces for their own, and `backup --from` brought back the drill. An upgrade that was undone and made again did the
  same in epoch 0.
- **Cause:** Only the cluster file and the hosts' marks remembered which epochs were used, and nodes trusted any piece
  by its name.
- **Fix:** `restore` also asks the store. A node compares a block with the store's before it counts on the folder. If
  they differ it uploads beside the other history, and readers must name the one that they want.
  With no store, `restore` needs `--after-epoch`. Each history also has [a tag](../../rival-histories.md#epochs), so the
  nodes of two never link, and their files are not mixed.
- **Test:** `another_history_of_the_same_epoch_is_neither_changed_nor_counted_on`,
  `old_copies_of_both_the_cluster_file_and_the_backup_are_restored_only_after_a_named_epoch`, and the simulator's
  `begin_one_epoch_twice`.
