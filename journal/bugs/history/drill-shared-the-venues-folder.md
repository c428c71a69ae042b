# A drill and a restore shared a folder of the store, and readers took one for the other

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** Both began epoch 10. `backup --from --recent` copied the drill, `verify` passed the copy, and its
  restore dropped a confirmed withdrawal. `export` and an archive follower served the drill's withdrawals.
- **Cause:** A node compared only a block that it and the folder both held. With a store it holds few, so there was none,
  and that passed for agreement. The cluster file vouched only for the epoch's number.
- **Fix:** A history [claims an attempt](../../claims-in-the-store.md) by its tag before it writes, and the claim names its
  restore. Readers sort a folder that 0.4.0 mixed by the tags in its files.
- **Cost:** After a restore or a forced start, readers list and sample each attempt. A mixed one takes about eight small
  requests a file.
- **Test:** `a_drill_and_a_restore_in_one_epoch_each_keep_their_past_and_are_read_apart`, and the others in the executor's
  `store/rivals.rs`.
