# A primary that stood in for its worker waited again after each commit

**How it showed.** In `cancels_in_flight_as_a_shard_loses_its_fourth_worker_hold_no_block_up`, seed 11 had no block for just over 250 ms. Three
replicas were lost, and the fourth worker's disk hung. I first blamed the rule for slow links. It had only moved the timing: 0.5.0 reaches 228 ms on these seeds.

**Cause.** The block ran its full 200 ms, since no order could get a certificate. Its seal then needed the stand-in's vote. The stand-in waited 34 ms
after *each* commit in case four others would do, though only three were there, and then asked the holders in turn, the far ones too.

**Fix.** It does not wait while fewer than four others are in reach, nor again after a commit of just what it had asked for. It asks the nearest holder
first, and asks for more as soon as an answer comes.

| the longest gap over 64 seeds, in ms | the three worst |
|---|---|
| Before | 250, 236, 232 |
| With no second wait | 246, 236, 198 |
| With all of it | 200, 198, 194 |

**Test.** That one, which failed without the fix.
