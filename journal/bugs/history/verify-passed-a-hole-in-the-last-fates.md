# `verify` passed a backup that `backup` called not whole

- **Found by:** an independent search for tests that fail by chance, by a model that had not written them.
- **How it showed:** A node was killed between writing a piece of fates and its records, and the piece before was lost. `backup` exited 1, and `verify` 0.
- **Cause:** Each had its own rule. `verify` excused all fates of the newest records, even below later ones, and `backup` counted gaps in the names. They could
  differ the other way too: `backup` did not see that the last two pieces were gone, if no snapshot lay after them.
- **Fix:** One module has the rule, and both go by it. A block that has records must have its fates, unless they are the very last. Both count the gaps, and
  both judge by a replay. `backup` replays only the blocks around a gap, and those since the last snapshot before the newest records.
- **Cost:** `backup` replays up to one more interval between snapshots, which is 20 s of blocks by default. `verify` loads one snapshot twice.
- **Test:** `the_quick_check_and_a_replay_agree_whichever_of_the_last_files_are_gone`, which tries all 128 ways to lose the last seven files.
