# One rule for capacity

## The problem

The venue misjudges what it carries, in three ways.

1. **It did not see links or disks.** A worker reported only the age of its light cancel lane. When links carried less than a burst,
   the capacity stayed at 2,000,000, heavy batches piled up in sockets, and every vote and executor waited behind them.
2. **It meets each flood at its ceiling,** and learns its speed from the 300 ms in which it is most disturbed.
3. **It then dives** to 30% of that poor estimate, to work off what those 300 ms let in. In `tenfold` it fell to 103,000.

The first is mended. The rule below is meant to mend all three, and [what is left](#what-is-left) says how far it has been built.

## The rule

Gateways, workers, links, disks and executors are *stages*. Each keeps to three things.

1. **Its queue stands where light messages can pass it.** It takes heavy messages only as fast as it delivers them. For executors the
   pacer does that. For links and disks the author's heavy queue does. For workers and gateways it would be the order in which they read.
2. **It reports two figures, in cost:** how much waits for it, and what it delivers in a second of being busy. Time spent waiting for an
   earlier stage is not busy. A delay is no report, since it does not say whether admitting less would help.
3. **It is judged at the fourth best replica.**

The leader takes the stage with the least speed. Every stage is busy now and then in a calm venue, so that speed is known before a flood.
The venue is a token bucket of that rate:

- While less waits than the slowest stage delivers in 500 ms, and it is not growing, there is no limit. So a signal throttles nobody.
- Once what waits, and what will come before a figure can hold, is more than that, the capacity is 90% of the speed, less what works the queue
  off in 1.5 s. That is at least 55% of the speed, since the queue was bounded first. There is no dive because there is no long wait.
- When nothing waits and nothing is throttled, the limit is lifted at once. The speed is kept.

## What is built: links and disks

A heavy batch is cut as before, and then waits in its author's `HeavyQueue`. It leaves when:

- the links to a quorum have room, which is two of TCP's windows. For eight round trips after those were full, every other link that moves
  must have room too, unless it is eight windows behind;
- and no more lacks a certificate than gets one in a *round* of `2 × round trip + 10 × pace`, or 60 ms.

What waits, divided by the rate at which it leaves, goes into the backlog that workers already report. The leader sees from vertices
which lanes are queued, and treats them as it does those that the pacer holds: in an overload seals pass them, and workers that trail are
waited for. No message and no block changes, so it works beside 0.5.0's nodes.

### Each step by itself

Simulated, from `story/narrow.rs`, one seed each. The figures are quiet cancels' p99 in ms, in the burst and in the 2 s after it. Clean links give 25.
A *flood* is the burst's 1.5 million a second for 3 s. All rows but the first have the rule that a slow link gets nothing extra.

| design | 100 Mbit/s | 1% with Reno | flood at 100 Mbit/s | flood with Reno |
|---|---|---|---|---|
| Release 0.5.0's cores | 416, 416 | 430, 511 | Keys expire; 1,817 MB sent | Not run |
| The queue waits for a quorum's links | 237, 215 | 412, 300 | 249, 60 | 332, 82 |
| For four of six links | | 256, 233 | | |
| For five | | 106, 118 | | |
| For all, which one slow replica could abuse | 79, 57 | 95, 114 | 121, 56 | 99, 120 |
| For all, during four round trips; and seals pass queued lanes | 87, 66 | 71, 91 | 131, 72 | 194, 116 |
| During eight | 102, 83 | 60, 76 | | 131, 71 |
| **As landed** | **71, 76** | **54, 77** | **160, 54**; 372 MB | **154, 103** |

| flood on disks of 30 MB/s | in the flood, the 2 s after, and then |
|---|---|
| A window of what was certified in the last round, and at least 8 MB/s | 1,215, 1,013, 1,069 |
| At least 3 MB/s | 454, 74, 58 |
| A window by the last certificate's rate, and at least 8 MB/s | 1,256, 901, 1,411 |
| **That, and at least 1 MB/s once disks are seen to be slow** | **344, 264, 109** |

### What I guessed wrong

| guess | what happened |
|---|---|
| A quorum's links are enough, since four receipts certify. | A different quorum is quickest for each lane, and an executor needs every lane. The queue moved to the executors, where nothing passes it. This was the largest gain |
| What was certified in the last round is a rate. | Slow disks certify a whole window at once. It was then sent again, however long it had taken |
| The time of the last sync shows a slow disk. | A large write is many short syncs. Only a batch's own wait for its receipt showed it |
| A worker can leave queued batches out of its watermark. | The leader covers watermarks in order, and the earlier ones have named them. So the leader must pass them. Not built |
| A least window does no harm. | It is what keeps a busy host from shutting the window, and it is more than slow disks carry. Hence two figures |

Proposing heavy batches only once they are certified was the other design. It needs no queue at the author, but orders and fetches would still
wait behind heavy batches in the sockets, and light cancels behind them on the disks. I did not build it.

## What is left

In this order. `CapacityFinder` itself is unchanged, and nothing of it has been deleted yet.

1. **Report the heavy queue apart from lateness.** Both go into `Load::backlog_ms` and `Pressure::workers_ms`, so `LateWorkers` tries whether a
   real queue is one. It holds the figure at half of the first rate that it saw, calls a long queue that drains slowly "no queue", and
   drops to 100,000 past one second. With Reno the figure swings between 110,000 and 310,000 on links that carry about 290,000, and `unfair` breaks a few
   times. Add a message from worker to primary, and one between primaries, with each stage's waiting cost and speed. `Pressure` is
   delta-encoded and must stay as it is. Send them once rules 6 are final, and fall back on today's fields until then.
2. **Give workers and gateways a speed:** cost handled over the time spent in turns. Gateways report nothing today. Then delete `LateWorkers`,
   `Lateness::backlog_us` and `Health::backlog_us`, and keep their tests' cases: late at any load, and full.
3. **Stop counting an executor as busy while it waits for batches** (`load.rs`, `feed.rs`). On narrow links, simulated executors that take no time at all seem up to 90% busy. `top_speed.rs` may then go.
4. **Replace the onset by the bucket,** with the speed kept across overloads and leaders. That deletes `PATIENCE_S`, `FRESH_S`, `is_passing`,
   the two drains, the two probes, `Standing` and the forecast's `is_wary`. It must be timed on real machines with `tenfold`, `saturated` and `overrun`.
5. **The archive is a stage too.** It shares the disk, falls behind in a burst, and then keeps syncs slow for seconds. Its backlog is in no report. The two
   `known_issue_` tests of slow disks show it.
6. **Light traffic can exceed the links.** At 30 Mbit/s a node even the calm load does not fit. Nobody is heavy then, the figure stays at 100,000 until 500 ms
   have queued, and shares are refused. The floor of 100,000 must follow the speed.
7. **One worker's queue lowers nothing,** since the fourth best decides. Its heavy senders wait, up to 64 MiB, and then its gateways move.
8. A few quiet messages are still `late` on narrow links: 0 to 25 of over 11,000, as landed. Those that I looked at, in earlier drafts, were mostly takes
   whose seals waited for heavy batches that were not yet passed.
