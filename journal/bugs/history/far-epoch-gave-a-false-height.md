# A mistyped `--after-epoch` gave confirmed orders a false height

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** After a forced start with `--after-epoch 1500`, the orders of the block that had been open were said to have run in epoch 477.
- **Cause:** The table of keys keeps a height as its distance from an earlier one, with ten bits for the epochs between.
- **Fix:** A restore or a forced start refuses a word that is more than 100 above every epoch that the folder, the store or the backup knows of. It does so before
  it takes the epoch, since none is ever taken back.
- **Cost:** An operator's folder that has missed over 100 epochs needs a host's cluster file first.
- **Test:** `a_word_that_is_far_above_every_known_epoch_is_refused_and_uses_none_up`.
- **What was left:** [A backup that is 1,024 epochs old](old-backup-gave-a-false-epoch.md).
