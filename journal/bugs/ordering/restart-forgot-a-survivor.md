# A second forced start skipped a survivor, and lost a confirmed deposit

- **Found by:** an independent test of recovery, by a model that had not written it.
- **How it showed:** In a venue that had been forced before, three empty replicas ran beside a survivor. While that was
  stopped for its flag, another that lagged started the venue without it. The simulator then showed the same in a first
  forced start, once all who had heard the survivor restarted.
- **Cause:** Whom a primary had heard was only in its memory. Past epoch 0 an empty primary joins by starting afresh,
  which forgot it.
- **Fix:** [Each primary keeps the survivors in its marks](../../survivors.md) until the venue trades.
  At first one that entered an epoch on the word of four still forgot them, which the rows of disasters found.
- **Cost:** Up to six empty files at a cold start, synced in the background. A survivor that then dies must be replaced,
  or its marks deleted.
- **Tests:** the simulator's `a_second_forced_start_waits_for_a_survivor` and
  `a_first_forced_start_waits_for_a_survivor_though_all_who_heard_it_restart`.
