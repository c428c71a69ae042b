# Replacing an archive after a restore served undone blocks

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** By the manual, an old archive's files were copied to a follower's `discarded-epoch-0`, which a restore had
  already filled. The follower served undone blocks and ledger lines, and said that confirmed keys never ran.
- **Cause:** A node took such a folder for one chain. Once its newest block was shown to be true, so were all with lower numbers.
- **Fix:** The folder is first sifted as a node's own is, by its newest history. Only that history's files are taken back, and
  the start of a piece that reaches past the fork. The manual now names a new folder.
- **Cost:** A few headers are read once for each folder. If the newest history in a mixed folder is the undone one, what the
  other has beyond their fork stays aside.
- **Test:** `a_folder_that_holds_two_histories_gives_back_only_the_true_one`, in the executor's `epochs.rs`. It failed without
  the fix.
