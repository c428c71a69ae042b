# A gateway went back to a worker that the leader had not heard of yet, and a message was late

**Found by** the simulator (seed 2253, while it had a gateway's replica lag by 60 ms).

**Cause.** A seal waits only for workers that show a watermark. So a gateway sends its watermarks to a better worker a
little before its traffic. That was two round trips and 20 ms, or 24 ms on `metro`, but seals wait for a worker that
trails by up to 100 ms or more. The old worker's watermarks ended before the new one's had reached the leader.

**Fix.** The notice lasts at least as long as the seal's patience.

**Cost.** A gateway goes back to a pardoned node up to 100 ms later.

**Test.** That seed, which `three_hundred_seeds_keep_every_promise_and_reach_every_kind_of_fault` runs.
