# A restore across 1,024 epochs gave messages a false epoch

- **Found by:** the model that fixed [the mistyped `--after-epoch`](far-epoch-gave-a-false-height.md), by reading.
- **How it showed:** After a leap from epoch 0 to 1,030, a look-up said that an order had run in epoch 6.
- **Cause:** A key's row holds its height as a distance with ten bits for epochs.
- **Fix:** Block numbers run on through epochs, so the number says which epoch a height is of. Each bucket of keys notes the epochs that began after it was made, and a look-up goes by those.
  The rows are stored and hashed as before, so it needs no new rules.
- **Cost:** A look-up tests one empty list. Fates that an earlier release archived after such a leap keep their false epoch.
- **Test:** `a_look_up_names_the_right_epoch_however_far_each_restore_has_leapt`, which also covers a restart and the keys that go to the archive. It failed before.
