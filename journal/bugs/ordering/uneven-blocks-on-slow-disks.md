# On slow disks, a takeover met a block that was needlessly long

Two tests of a takeover failed once the simulator drew other traffic.

**Syncs of 300 ms.** A seal shared a sync that was under way, and committed after 84 ms. Its block still ran to its usual deadline, so with
a takeover the gap was 1,156 ms, where the test allows 1,050. On slow disks a block now loses the time by which its first seal was early.

**Syncs of 30 ms.** These are too quick to set the timers, but a seal takes 65 ms. Blocks then alternated between 24 ms and up to 200. A
takeover in a long one broke `stalled`, and the short ones used up a message's three blocks.

| change, on the test's 100 seeds | what broke |
|---|---|
| None | `late`, in seed 95 |
| No early seal for a stuck worker | `stalled` in 33, with 284 ms |
| A worker is stuck only after the time of one commit, or of two | Seed 95; seeds 33, 36 and 95 |
| The early seal leaves time for sound workers' syncs | `stalled` in 57, with 268 ms. It was the only one of 500 |
| **That, and no block is shorter than two of a quorum's syncs** | Nothing, in 500 seeds |

One failure against none is weak evidence, and any change moves every seed. The last row was chosen since it aims at the alternation that
both kinds of failure showed.

**Tests:** `on_slow_disks_a_takeover_at_any_moment_of_a_block_leaves_no_gap_near_four_syncs` and
`a_takeover_on_slow_disks_keeps_every_promise`, both unchanged.
