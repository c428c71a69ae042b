# A message's cost and delay outside the engine

## Problem

`big-burst` sends five million cancels a second, and by the makers' skew about 1.2 million of them pass one gateway and one worker. So each of those has about 800 ns for a cancel, with its sockets.
`cargo bench -p tidewater-gateway`, which has no sockets or TLS, found the gateway's state machine alone at 680 to 910.

## The gateway

These are ns a message in that benchmark. The machine was compiling meanwhile, so only neighbouring runs compare, and roughly.

| step | steady | in a burst | the old code, next to it |
|---|---|---|---|
| Orders, cancels, notices and outcomes written out by hand; a table of copies that is searched without reading them, whose ring shrinks after a burst | 342, 471 | 504, 556 | 675 and 679 |
| That, with the table's chains loaded ahead, and outcomes queued without room for a block's header | 407, 375 | 403, 365 | 467 and 833 |

Derived Borsh was 17% of the profile in one function, `Entry`'s. With that gone, the cost was cache misses: the first look-up of each key was a quarter of it. A cancel's notice went from 41 bytes to 23.
The roofline is about 100 ns: three lines written, one chain, and one hash. What is left is spread thin.

On real processes that is the smaller half. In `sustained` on a quiet machine, 57% of the gateways' time was then the kernel's, in reads and writes of a few messages each.

Three changes were not measured alone: the primary and its executor talk through memory, a message for one peer is encoded straight into its connection, and the next client's TLS state loads during a system call.

## Where a message waits

One key in 256 was stamped at each hop of `signal-burst`, on a quiet machine with 32 cores and 0.2% stolen, before the engine's lean path. The stamps were never committed. These are ms beyond the wire:
the mean, and the mean of the slowest 3%.

| stage | a cancel in a burst | outside | a quote | least possible |
|---|---|---|---|---|
| The load generator | 0.9, 4.3 | 0.2, 0.5 | 0.2, 0.4 | |
| Through the gateway, to the worker | 1.5, 2.8 | 0.8, 1.4 | 0.8, 1.1 | 0.5: half of two rests |
| Waiting for the batch | 1.1, 1.8 | 0.9, 1.2 | 0.9, 1.2 | 1: half a pace |
| To the leader; for a quote, four receipts | 1.2, 1.7 | 0.6, 1.4 | 2.3, 3.1 | 0.25; 1.8 |
| Waiting for the anchor | 1.4, 1.0 | 1.3, 1.3 | 1.8, 2.3 | 1 |
| Syncs and votes | 4.2, 3.7 | 2.7, 4.6 | 2.9, 3.3 | 1.2: two syncs |
| **From the commit to its notice** | **4.8, 13.8** | 0.8, **6.8** | 0.9, **7.4** | 0.5 |
| Back to the client | 1.8, 1.9 | 0.7, 1.2 | 0.7, 1.6 | 0.3 |
| All, with the wire | 34.1, 48.0 | 25.2, 36.3 | 32.3, 49.6 | |

So the tail is the executor's. Nothing on this page moved it: the two bursts had a p99 of 43.7 and 50.1, against 43.9 and 45.6 before, in one run each. The floor had 25. The calm CPU did not move either.

**A pace of 1 ms failed again.** It took 1.6 ms off a calm cancel's mean, for half as much CPU again in workers and primaries, and the bursts had 54 and 62.

## Why a take cannot have a p99 of 65

By arithmetic, on `continental`: a take runs once every worker's orders of its time are certified, which takes 22 ms from the leader's own region. It then waits for a seal. Blocks last 24 ms or more,
since a watermark takes 47 to come round, and each block waits on the one two before it. The seal then needs 23 to reach the farthest region. That is 69. A quote from the leader's region needs two round trips, or 32, and 8 of the waits above.

If order lanes overlapped the vote as cancel lanes do, these would be about 58 and 30. That was not built. Orders are certified before they are proposed so that a lagging worker's cannot hold up a block.

## Not built

| option | why |
|---|---|
| A primary tells its worker to sync as soon as an anchor lacks a batch | It would save under 1 ms of the mean |
| Read and write a busy client once a pace | By count a fifth of a gateway's CPU in `sustained`, for about 1 ms more on every maker's cancel |
| Submissions as bytes from gateway to batch | Building, encoding and decoding them takes about 100 ns in all, once for each message and not for each replica |

## What it came to

On the quiet machine, with the engine's lean path and the stamps, at most 0.2% stolen. Runs were shortened, and asked for no certificates. **No target was met.**

| load | result |
|---|---|
| 600,000 a second, cores in all, two runs each in turn | Gateways 3.83 and 3.73 before, 3.77 and 3.73 after. Workers 3.16 and 2.97, then 3.17 and 3.15. Their logs 0.89 and 0.88, then 0.69 twice |
| `big-burst`, p99 of each burst | 653 and 657; 685 and 612. With two workers 506 and 705, and with two gateways as well 528 and 804. Every run broke `late` and `wrongly_throttled` |
| `sustained` | It falls to about 570,000 a second, against about 510,000 before |
| `signal-burst`, p99 | 45 and 38 in the bursts; quotes 54 and takes 79 |

So halving the gateway's state machine saved nothing that shows on real processes. I had steered by a benchmark without sockets, which was the wrong guess.

A cancel of the big burst took 397 ms on average: 314 held by the pacer, 24 before its worker and 17 at its executor. Yet the executors' threads ran only 60 to 70% of the time, and in the run with no profiler the workers' ran 97%.
An executor that waits for its worker's batches counts as busy, so the pacer may take it for slower than it is. That was not tested, and is the next thing to try.
