# CI had lost real disks, new cases and the check of the ambushes

- **Found by:** a reading of the tests and their history, by a model that had not written them.
- **How it showed:** Syncs took no time, properties were tried on the same cases for ever, and `RefuseByKey` had fallen to 7 seeds of 48 unseen.
- **Cause:** Each had been given up to make CI steady or quick.
- **Fix:** Venues run on the disk. The properties' seed is a checksum of the code. The ambushes' test stops at the eighth catch, and runs in CI.
  `RefuseByKey` now meets slow links, which caught it in 24 seeds of 24. `SealWithoutWatermarks` meets a replica that hears late: 26 of 48, up from 10.
  The engine's lean path has a planted bug of its own.
- **Cost:** About 150 s of CPU.
- **Test:** `each_ambush_catches_its_bug_in_one_seed_of_six`, which failed before the new ambushes.
