# One rule for capacity

## The problem

The venue misjudges what it carries, in three ways.

1. **It did not see links or disks.** A worker reported only the age of its light cancel lane. When links carried less than a burst,
   the capacity stayed at 2,000,000, heavy batches piled up in sockets, and every vote and executor waited behind them.
2. **It meets each flood at its ceiling,** and learns its speed from the 300 ms in which it is most disturbed.
3. **It then dives** to 30% of that poor estimate, to work off what those 300 ms let in. In `tenfold` it fell to 103,000.

The rule below was designed to mend all three. [What was built](#what-is-built-the-finder) differs from it in several ways.

## The design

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

This was the first step, and later sections change some of it. A heavy batch is cut as before, and then waits in its author's `HeavyQueue`. It leaves when:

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

## What is built: the finder

`CapacityFinder` has two stages, replication and the executors, with one rule for both (`admission/src/capacity/stage.rs`). It needed no new message, so it
works beside 0.5.0's nodes. `Load::backlog_ms` now holds only queues that admitting less would shorten, and `Done` never leaves its process.

| change | what showed the need | by itself |
|---|---|---|
| The executor counts its own idle time, and its seals. `top_speed.rs` is gone | At 100 Mbit/s the leader held 1.3 to 1.7 s of "work" from executors that were waiting for batches | A real burst's cancels waited 242 ms in the pacer, and then 9 |
| Every primary runs the finder | That run had nine takeovers in 2 s, and no leader lasted long enough to set a figure | A figure in every later run |
| What ran beyond the capacity cannot raise the speed | In `tenfold` the engine refused a backlog at 2.1 million a second. The figure leapt to 967,000 on executors of 330,000, which queued 1.5 s, and then fell to 123,000 | Not timed alone |
| The first backlog is worked off by a deadline, at no less than four tenths of the speed | Two drains, and a floor of three tenths | Five tenths left the simulated `tenfold` still draining after 2 s |
| A probe is no evidence, so a backlog ends it | The speed stayed a tenth too high after each probe | Work waited in 37 of 69 steps of the model, and now in under half |
| A worker is full by the length of its turns, and not by their lateness. `LateWorkers` is gone | Its trials took the heavy queue for lateness, and held the figure at half | With Reno it swung between 101,000 and 329,000 |
| A commit that lacks batches is replication's backlog | Links to some replicas fell behind while no author had a queue | Not measured alone |

### Where the design was wrong

| the design said | what the traces showed |
|---|---|
| Replace the onset by a token bucket of 500 ms | By arithmetic the bucket is slower in both cases that matter. A flood over the ceiling gets its figure about 60 ms after it begins, and the bucket would take 170. One of 1.5 times the speed gets it after 250 ms, and would after a second. So the bucket is only a bound, of 750 ms, and the patience stays |
| The dive comes from meeting a flood at the ceiling | The simulated `tenfold` has 900 ms of work queued 100 ms after it begins, before any figure could commit. That is the lag of the workers' forecast, which no finder can mend |
| Keep the speed across overloads | Cost is no measure of time. The same executors run about 330,000 parts of mass quotes a second, and several times as many cancels. A speed from the last flood can be far too high, so it fades in half a second. The calm before a flood does count |
| Give workers and gateways a speed, from their busy time | A worker is always busy long before it is full. Gateways are full from what they refuse, which a lower capacity does not lessen. Neither was built |

## What is built: narrow links on real kernels

Simulated figures are quiet cancels' p99 in ms, in a flood and in the 2 s after it, from one seed. A change of a few bytes moves them by tens of ms.

| change | why | before | after |
|---|---|---|---|
| **Heavy batches always take the bulk connection** | A throttled lane's batches are under 1 KiB, so they took the urgent one, and a megabyte of them left the queue at once | Reno: 211, 320 | 65, 54 |
| Every link is waited for while more than three have been full within 24 round trips | Four are seldom full at the same moment | Reno: 241, 349 | 211, 320 |
| A lane counts as queued by the age of its oldest batch without a certificate | Its last few batches seemed no queue, so a seal that was out of time did not pass them | A burst at 100 Mbit/s: 12 late | None |
| A leader whose worker lacks only heavy batches stays | Each successor lacked them too | Not measured alone | |
| `LinkRate`: heavy batches give way to a quorum's round trips | BBR's windows stay at 400 KB from quicker times. It overfilled a buffer of 20 ms, and 26,000 packets were dropped | 100 Mbit/s: 98, 53; with the leader's death 149, 79, and 1,123 late | 170, 66; 162, 42, and 70 late |
| **That, and to all links but the worst for a second afterwards** | Single links fell behind, and their executors with them | | **80, 43; 104, 45, and 49 late** |
| That, and to the worst too | | | 107, 30; with the death the capacity fell to 51,000. Not kept |
| An insisted cancel that is over its share is heavy, and a batch is cut as soon as it is full | A dead worker's gateway sent its megabyte again, which became one light batch | Reno with the leader's death: 810, and 1,689 wrong throttles | 172, and none |
| `NarrowLinks`: every holder over its floor is heavy | One Reno connection carries about the real calm load | Not measured alone. The simulated calm is too light to need it | |
| Slow disks stay slow until syncs have been quick for 500 ms, and their window holds 15 ms of queue | One quick sync reopened the window | Disks of 30 MB/s: 312, 156 | 316, 118 |
| The simulator's archive writes pieces of 128 KiB, as the real one does, and not 256 | That is no gain of the venue's | 316, 118 | 311, 72 |

The story of a flood on slow disks now passes, at 171 ms, but that is its seed's luck. Three other seeds have 289 to 300. In each, quiet cancels take about 60 ms until the
archive begins its first large write, about 370 for the next 200 ms, and then 90. I took that for the window reopening, and let it reopen by doublings. That changed
nothing here, and stays only because it frees good disks sooner after one slow sync. Holding heavy batches while the worker's own sync was late did nothing either, and is gone.

A crowd that begins together has floors that add up to more than the executors run, and one block took 290 ms of its light cancels. I first had the leader pace
light batches, which does nothing: an anchor must take every one that is certified. The excess came from the first 20 ms, when the crowd was uncounted and
each floor seemed a hundred times its size. That time now earns no credit.

### On real processes

Single runs of the quick build, on a 32-core machine that others shared. Latencies are quiet cancels' p99 over the whole run. Clean links carry 231 MB between regions.

| workload | build | p99, ms | late | MB | takeovers | stolen; others' cores |
|---|---|---|---|---|---|---|
| `real-links-100` | Before | 435 | 6,260 | 285 | 9 | 14.6%; 1 |
| | The finder, and a first `LinkRate` (three runs) | 359, 472, 417 | 4,946, 6,125, 1,836 | 283, 324, 309 | 5, 7, 5 | 0.5%; 5 |
| | **As it is now,** with the links' open windows too | **824** | 8,050, and 1,630 wrong throttles | 367 | 2 | 0.2%; none |
| `real-loss-reno` | Before | 795 | 2,141, and 79 wrong throttles | 326 | 3 | 2.9%; 2 |
| | The finder, and `NarrowLinks` | 317 | 1,896 | 265 | 4 | 0.4%; 7 |
| | As it is now. The machine was full, so this says nothing of the rule | 7,279 | 51,938, and keys expired | 292 | 5 | 0.1%; 25 |

**So the aim of 250 ms is missed on real kernels, and the last run at 100 Mbit/s is the worst.** Its calm was 31 ms. Three gateways left their workers within 200 ms of the burst's
start, and the links then delivered only 175,000 a second, where earlier runs had 230,000 to 330,000. The present `LinkRate`, the links' open windows and changes to gateways all came
between those runs, and I have not told them apart. Heavy batches may now give way to traffic that does not, such as copies that gateways send again. The simulator does not show it, since its windows start small.

## What is left

[A later entry](quiet-senders-in-a-flood.md) has this rule's first runs on the workloads, and takes some of these up.

First, run `real-links-100` with each of those three changes alone. `tenfold`, `saturated`, `overrun`, `real-loss-5` and the disks' workloads have not been run on this rule, and no `capacity_floor` has been measured.

1. **The first 50 ms of a burst on capped links.** Round trips show a queue only after a round trip and TCP's smoothing. By then 250 KB are in each socket,
   where the link holds 70. The age of the oldest unacknowledged byte on a link within the region would show it after 10 ms. A stalled neighbour looks the same, though, and would slow a burst on good links.
2. **One worker's queue lowers nothing,** since the fourth best decides. Its gateways then send to far workers, which loads the narrow links more
   (`a_lasting_flood_with_reno_in_which_the_leader_dies`). That worker could throttle its own heavy holders, at the price of `unfair`.
3. **The archive is a stage only once it stops the executor.** Until then it halves what slow disks give the logs, for a second at a time, and the figure follows that.
4. **The floor of 100,000 does not follow the speed** until 500 ms have queued. At 30 Mbit/s a node that does not matter yet: the leader's own anchors exceed its link, and so do the gateways' copies.
5. **A flood's first 100 ms** pass before workers know that it is one. They could hold a holder to the speed of the calm as soon as their heavy lane waits.
6. Workers that cannot read a flood lose their figure in mid-flood, when they stop seeing the offers and so stop throttling.
