# Quiet senders in a burst or a flood

## The problem

Executors run commits in order, so a quiet sender's cancel waits behind all that the leader has proposed. In `big-burst` such cancels took 200 ms, where the aim
is 60. In the first second of `tenfold` they took 200 to 400. [The rule for capacity](one-rule-for-capacity.md) had not yet run on either.

Real runs below use the quick profile on one of two virtual machines with 32 cores. The *slower* one's executors run about half as many cancels as the *faster* one's.
At most 1% of the time was stolen in all of them but the two that are called spoiled. Each figure is one run.

## What a trace of the leader showed

I logged what the leader knew at each anchor, on the faster machine.

| in `tenfold` | |
|---|---|
| The calm | Executors were 11% busy with 80,000 a second, so they seemed to run 730,000. In the flood they ran about 1,000,000 |
| 45 ms | Workers throttle. By then 290 ms of work waits at the leader |
| 66 ms | The first figure is 685,000. So there was no dive |
| 250 to 420 ms | The engine refuses the backlog, and seems to run 2,900,000 a second. The pacer believes that |
| 420 to 650 ms | What it has proposed must all run, and commits wait up to 179 ms |

So the capacity was about right, and the pacer was not. It was also at its slowest only once it foresaw a wait of 80 ms. And once a block was 100 ms old, it released up to 60 ms of
heavy batches at once for that block's sake, though the executors were busy with those very batches.

## The changes

| change | by itself |
|---|---|
| The pacer aims at a wait of 10 ms, and is at its slowest by 25. It was 20 and 80 | Not apart from the next two. With an aim of 20 and those two, `tenfold`'s first second was 104 ms, and with 10 it was 86 and 102 |
| In an overload it plans by no more than the finder's speed, which refusals cannot raise | Not measured alone |
| Heavy batches are released for a seal only in the last 20 ms of its time | Not measured alone |
| An idle executor is taken to run at least 500,000 a second, and not a million | The simulated `tenfold`'s first second went from 67 and 60 ms to 50 and 57, though other commits came between |
| A block stays open while the next two could not hold the rest of a burst | See below |
| The end of an overload's first backlog is worked off over 200 ms, and not 400 | The simulated `tenfold` broke `unfair` in one seed of six, and then in none. The margin is still under 1.5%: a window that ends 200 ms after the flood needs nearly all of the capacity |
| Gateways refuse pulls beyond a ration | Workers are sent at most a quarter more pulls than they pass, where they were sent all. No gain in CPU time showed: gateways used 2.9 cores before and 3.0 after, and workers 3.2 and 3.1 |

The first three together, as quiet cancels' p99 in ms:

| | before | after |
|---|---|---|
| Simulated `big-burst`, on executors of 2,000,000 | 88, 80 | 55, 48 |
| All cancels in it | 297, 296 | 313, 322 |
| Simulated `tenfold`, first second | 88, 84 | 67, 60 |
| `tenfold` on the slower machine, first second | 193 | 86, 102 |
| `big-burst` there, in the bursts | 210, 251, 203 | 210, 197, 207 |
| Their median | 84, 96, 82 | 70, 65, 69 |

**So the real `big-burst` did not get better at p99 on the slower machine,** and not with an aim of 5 ms either (229, 195). With every change it had 231, and 63,889 late messages. The simulator's executors
have no seals and never stall, so I suspect the seals of blocks with 400,000 entries. I did not trace that machine. The faster one had 86 before any change, and was not run after.

### Keeping a block open

A message has three blocks to run in. If the first two are short, the third must hold the rest of the burst, and runs out of time. These are six simulated seeds each, of a million cancels in 200 ms.

| a block stays open while the next would take | executors of 2,000,000: quiet p99 | 1,650,000: seeds with late messages |
|---|---|---|
| Never | 44 to 78 ms | 2 |
| Over 110 ms | 44 to 63 | 0 |
| **Over 140 ms** | **44 to 63** | **0** |

I first made all three blocks equally long. At 1,500,000 that had more late messages than no rule (2,005 and 1,800, against 1,309 and 983). An early block that is long gives the whole burst one
early watermark, and so an early deadline.

## Why there is still no token bucket

I set out to hold a flood to the speed of the calm from its first millisecond. But a signal of 300,000 cancels must throttle nobody, so a bucket must hold about that much. A tenfold flood gets
about 500,000 in before workers thin it, most of which is the 100 ms by which any holder may burst at the ceiling. A bucket would save little of that. The backlog waits at the leader, where quiet senders pass it.

## Where the workloads stand

These ran on the slower machine. "Now" also has the faster executor and the changes to gateways' moves, so it does not show this entry's gain alone.

| workload | before | now |
|---|---|---|
| `tenfold` | 413 late, `unfair` 46; quiet p99 340 in the first second | `unfair` 1, as the flood ends; 82. Four of five runs of drafts exit 0 |
| `saturated` | Exit 0; up to 222 | Exit 0; up to 130 |
| `overrun` | Not run | `unfair` 101, since it carries 560,000 to 720,000 against a floor of 700,000; 393. The generator was up to 1.2 s late |
| `crash-closers` | 1,320 late; 395 | Exit 0; 274 |
| `costly` | `unfair` 226; 159 | `unfair` 229; 172. The capacity falls to 1,640,000 in the sweep |
| `connections` | 132,105 late; 117 in the first second, and 1,450 to 4,014 from the fourth | 18,842 late; 32 until the first burst, and 643 to 2,687 from the second |
| `cheat-sockets` | Exit 0. So the share of time for throttled sockets is innocent | Not run |
| `cheat-orders` | `unfair` 47: it admits 110.1% of the capacity | `unfair` 50, in the same way. Not traced |
| `real-links-100` | Not run there | 15,631 and 14,602 late; 1,008 and 1,188 |

`saturated` with a fixed capacity of 900,000 broke `unfair` 7 times, near its end. No lower figure was tried, so no `capacity_floor` has changed.

`connections` kept itself slow. A client that doubted its gateway pinged twenty times as often, until pings were prompt. Clients now back off when both gateways are late, which mended the calm and not the bursts.

## Links of 100 Mbit/s

**Drops at a full link switched copies on.** A burst fills the link's buffer before smoothed round trips show a queue, so the first drops passed for random loss. The story that guards against that
no longer dropped any packet. With a larger burst it sent 7 MB of copies. A loss now counts only once 60 ms have passed with no queue, and it sends none. One real run then had 265 MB between regions. The last before had 367.

**Quiet cancels still take a second at p99, though 25 ms at the median.** In the one run whose logs I read, 13,214 packets between workers were dropped, and there were six takeovers. One gateway left its worker as the burst began,
and sent its makers' cancels to a neighbour over the narrow link. The late quiet messages that the report shows went through that gateway.

| idea | state |
|---|---|
| A worker tells its gateways that copies are queued when round trips show a queue, and they then send no second copies. Today it goes by TCP's windows, which are from quicker times | [A patch](queued-in-the-network.patch), whose two runs were spoiled by 27 busy cores. [Most of it is now in](a-queue-or-a-busy-host.md) |
| As a burst begins, heavy batches pause while the links within the region show a queue | In the model of `heavy_queue/tests.rs` the longest early queue went from 116 ms to 220. I think that all that was held left at once when the pause ended |
| The same signal lowers the rate | 240 ms, and slow neighbours held 200 ms of batches back. I suspect that the first estimate of the rate, half of what left, is so high that the queue is later taken for jitter. [A patch](near-links-first.patch), whose two tests fail |

## What is left

1. The patch above, and then a rate for a burst's first 50 ms that does not rest on what left.
2. Trace `big-burst` on slow executors. Blocks of bounded size may be the answer.
3. At 10 Mbit/s the simulator collapses with 24,000 a second, and at 30 it keeps every promise. The pace of anchors, votes and batches would have to stretch with the links' delay.
4. Workers take 250,000 a second to be light on any machine. They could go by the executors' speed (`executors_that_carry_less`), for which the primary needs a new message.
5. The floors, `cheat-orders`, and the capacity's fall in `costly`.
