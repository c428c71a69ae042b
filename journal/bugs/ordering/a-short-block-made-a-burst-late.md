# A short block in a large burst made its cancels late

- **Who found it:** The benchmark of a million cancels, on hosts whose executors need about 300 ms for them. It had been a known issue for two releases, with no cause.
- **How it showed:** `big-burst` broke `late` in a third to a half of its runs, for up to 117,000 cancels.
- **Cause:** A log of the seals showed a block of 20 to 80 ms in each such run, and then one that was sealed at its limit of 200, without its watermarks. A block was kept open only for the work that the leader could see.
  Most of a burst is then still at gateways and workers.
- **Fix:** Once the pacer has held heavy batches for a round trip, and until a round trip after, a block lasts half of its limit. That is not so in a flood that outruns the executors twice over. [The options](../../where-one-machines-time-goes.md#late-cancels-in-the-big-burst) have the figures.
- **Cost:** A take waits up to 100 ms for its seal whenever the pacer holds batches. Cancels wait for no seal.
- **Tests:** `a_burst_keeps_blocks_long_between_its_lumps_and_no_longer` tests the rule, and is new with it. Only the benchmark shows the bug itself.
