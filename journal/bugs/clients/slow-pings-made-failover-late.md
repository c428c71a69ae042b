# A client learned too late that its gateway was cut off

**How it showed.** The simulator's tests of a region that is cut off allow 250 ms for every outcome. After unrelated changes of timing, they took 268, 257 and 250.2 ms.

**Cause.** A late message had its gateway pinged after about 35 ms, before the gateway knew that it was cut off, which takes 50 to 60. The next ping came
over 110 ms later. That gap followed the client's patience, which is long on a crowded host. I first blamed the new rule that doubles the gap, but it was as bad without that.

**Fix.** For a message's first 150 ms, pings are at most 60 ms apart. A client that moves later cannot get a take's outcome in time anyway, so from then on the gap doubles.
All three SDKs have the rule. A client whose messages wait for 300 ms in a burst sends one or two more pings, and I did not time that cost alone.

| the slowest outcome in ms, six seeds, the first region cut off | |
|---|---|
| The gap follows the patience | 252, 323, 191, 188, 173, 241 |
| It also doubles | 246, 244, 215, 238, 172, 259 |
| Now | 176, 172, 180, 174, 194, 193 |

**Test.** `clients_leave_a_region_that_is_cut_off` and `clients_leave_a_region_whose_last_batches_reach_only_some_of_the_others`, which failed without the fix.
