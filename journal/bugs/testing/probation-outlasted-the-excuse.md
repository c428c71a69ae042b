# On slow links, seals ignored a sound worker for longer than a fault excuses

**Found by** the simulator, on `7d189d1`: seed 19821, and about 1 in 200 seeds in which every link slows by 300 ms.

**Cause.** As links slow down, seals give up on workers before the timers have followed. Each then had to keep up for twice the
patience, which by then was 760 ms. Its messages were `late` meanwhile, beyond the second that is excused.

**Fix.** Probation lasts 300 ms at most. That changes what a leader seals, so it holds from rules 3.

**Cost.** On slow links, a worker that fails now and then is waited for more often, each time for at most one long block.

**Test.** `on_slow_links_one_that_keeps_up_is_waited_for_again_well_within_a_second`. It failed without the fix, as did the seed.
