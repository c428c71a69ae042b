# A gateway went back to an executor that was cut off and three blocks behind

**Found by** the simulator, in seed 2471 of `7d189d1`.

**Cause.** On `global`, a gateway's near replicas were cut off. They still answered its probes, much sooner than the far one in use, so
all its executors counted as stalled. Among those it took the nearest. Each move held up its clients' headers, and their messages
were `late` as they count.

**Fix.** When all have been found wanting, it uses the one with the newest block, and stays there unless another is two ahead.

**Cost.** None.

**Test.** `of_executors_that_were_all_found_wanting_that_with_the_newest_block_is_kept`. It failed without the fix, as did the seed.
