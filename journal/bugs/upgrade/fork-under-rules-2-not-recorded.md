# An archive that was long away after a restore under rules 2 does not serve its older history

- **Found by:** an independent test of storage and recovery, by a model that had not written them.
- **How it shows:** The archive comes back once no node, and no store, has the blocks around the fork. Its files stay in
  `discarded-epoch-N`, and readers are told that those blocks are too old.
- **Cause:** Only rules 3 record where each epoch ended.
- **A limit.** Any block of the old folder may be undone, and none of these, tried on paper, shows which:

  | evidence | why it fails |
  |---|---|
  | Have rules 3 record the earlier forks when they begin | That state must follow from the state before, which has no trace of them |
  | Hashes | Each header names only its parent, and those between are gone |
  | The cluster file's last restore | It has the backup's hash, and not its height. A host's marks have no height either |
  | Blocks' times | The fork lies before the new epoch's oldest block by an unknown time |

  No fix is possible from what is left. Take two venues whose restores went back to different blocks of the old folder,
  with only empty blocks between. They may differ only in hashes, which cannot be followed across blocks that are gone.
  Serving an undone payout is worse than serving none, so the folder stays aside. `verify` and `export` still read it.
- **Test:** `an_archive_that_was_long_away_under_rules_2_keeps_its_files_aside_until_it_gets_the_blocks_at_the_fork`.
  Its first half failed when a folder was taken back without proof.
