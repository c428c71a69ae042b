# Two histories could have one epoch, and were mixed in the store

- **Found by:** an independent test of the operator's tools, by a model that had not written it.
- **How it showed:** A second restore from a saved cluster file chose epoch 10 again. Its nodes took the first one's
  pieces for their own, and `backup --from` brought back the drill. An upgrade that was undone and made again did the
  same in epoch 0.
- **Cause:** Only the cluster file and the hosts' marks remembered which epochs were used, and nodes trusted any piece
  by its name.
- **Fix:** `restore` also asks the store. A node compares a block with the store's before it counts on the folder. If
  they differ it uploads beside the other history, and readers take the later one. They refuse if the older has later
  blocks.
  With no store, the backup's own folder remembers the last epoch that it began, and `--after-epoch` lets the operator
  say. Each plan also draws a random tag, so hosts of two restores in one epoch never link.
- **Still open:** With no store, all-new hosts, and old copies of both the cluster file and the backup, `restore` has the
  same input as the first time, and only the operator can know better. The 900 restores that heights have room for are
  too few to draw one by the clock or by chance.
- **Test:** `another_history_of_the_same_epoch_is_neither_changed_nor_counted_on`, and
  `a_restore_from_a_saved_cluster_file_takes_a_new_epoch` with the known issue beside it.
