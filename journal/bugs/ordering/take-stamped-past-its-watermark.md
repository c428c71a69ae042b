# While the venue's clock was steered, a take could be stamped later than the watermark behind it, and ran a block late

**Found by** the simulator's long sweeps, as one or two `late` takes with every link slow (seed 5472 of commit 9a29fb1).

**Cause.** A seal waits until it is complete up to the time at which each worker reached the needed watermark, so that
all takes before it can run. A worker follows the leader's clock by the best reading of a window. While that clock is
slowed down, the worker's goes back by up to 12 ms as each window ends. A take from just before such a step had a later
stamp than the watermark, and waited for one more seal.

**Fix.** A watermark's time is no earlier than any stamp that was given since the last. It costs one comparison for each
message.

**Test.** `a_watermark_waits_for_every_stamp_before_it_though_the_clock_has_gone_back`.
