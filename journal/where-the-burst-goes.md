# Where the big burst's time goes

## The problem

`big-burst` sends a million cancels in 200 ms. Their p99 was 300 to 500 ms, and that of quiet senders' cancels, which should pass them, over 200.
Three rounds of work had gone into the executor, on the belief that its thread was full.

**It was not. For the first 260 ms of a burst it was idle for half of the time, and waiting for batches that its own worker already had.**

## Method

All seven replicas and the load ran on one idle machine with 32 Zen 3 cores, in the `quick` profile. [A patch](burst-probes.patch) logged each poll of each executor, each anchor of the leader
and each turn of each worker, and `perf` sampled all threads in some runs. A run has two bursts. Under 1% was stolen, but for one run with 4.4% in the first column.

**The limit.** The last cancel is due at 200 ms, and the floor answers it about 33 ms later. One executor's thread needs about 280 ms for the million here, and cannot begin before 20.
So this engine could end a burst at about 320 ms, for a p99 of 120.

## The table

Times are in ms. Commas part runs or bursts.

| | bfccfa7f, three runs | with whole writes and [fetched cells](dropped-prefetches.md), five runs |
|---|---|---|
| **Cancels' p50** | 280, 294, 277 | 137, 109, 140, 120, 150 |
| **Their p99** | 489, 432, 404 | 234, 217, 249, 225, 289 |
| Quiet senders' p99 | 336, 259, 231 | 142, 139, 150, 136, 181 |
| Messages that were `late` | 44,615; 3; 0 | 0, 0, 0, 0; 18,437 under `perf` |
| When the median executor had run the burst | 531 to 626 | 349 to 423 |
| When the last had | 546 to 923 | 355 to 442 |
| The median executor: running commits | 296 to 398 | 242 to 315 |
| Sealing; answering gateways | 11 to 23; 3 to 4 | 12 to 25; 2 to 4 |
| **Waiting** | **140 to 229** | **40 to 104** |
| Its thread's use from 40 to 200 ms | 14 to 70% in each 20 ms | 17 to 97%, and mostly over 60 |
| The most that waited on a worker's link to its executor | 2.6 to 12 MB, in a run with only the cells fetched | 0.4 to 2.8 MB |
| A cancel's mean wait: `to_worker`, `sync`, `proposal` | 9 to 21, 25 to 32, 16 to 17 | 7 to 16, 19 to 38, 10 to 21 |
| `pacer` | 122 to 150 | 16 to 44 |
| `vote`, `batches`, `queue` | 14 to 17, 10 to 16, 29 to 40 | 12 to 20, 0 to 1, 10 to 18 |
| Cores in the first 250 ms: executors; workers; gateways; the generator | 3.0; 5.3; 5.7; 5.7 | 5.1; 4.9; 5.5; 5.9 |

The five runs differ a little: see [the options](#the-options). An executor's thread, in % of its samples in a burst's first 250 ms, from one run each:

| | before | after |
|---|---|---|
| Loading the key's cell, and the order's cell and row | 17 | 30 |
| Claiming the key and emptying the row | 20 | 12 |
| The index, the level and the basket | 9 | 13 |
| Records and BLAKE3 | 7 | 8 |
| Copying and clearing memory | 7 | 7 |
| The kernel, TLS and unpacking | 12 | 4 |
| Other entries | 6 | 5 |

Seals are a twentieth of a burst, and the longest took 3 to 27 ms. So neither they nor the hashing explain any tail.

## The cause

A node's loop made one write of at most 256 KiB to each connection in a turn. A worker's turns take 5 to 50 ms in a burst, and its link to its executor must carry all seven lanes, about 125 MB/s.
It carried a third of that until the burst had arrived and turns were short again. Three things followed:

1. Executors waited for batches that four disks already held.
2. Quiet cancels' batches lay on the same connection, behind megabytes of heavy ones. That was their 200 ms.
3. The pacer saw commits wait for up to 89 ms, took that for a queue of work, and held the heavy lanes to as little as a quarter of the executors' speed.

Reads had been given four chunks a turn [for the same reason](sharing-one-machine.md). The simulator's links have no turns, so it never showed this. The mean stages hid it too: `batches` was only 10 to 16 ms,
since the pacer turned the rest of the wait into its own.

## The options

One build had a switch for each, and each row is one run. All have the fetched cells.

| | p50 / p99 | quiet p99 |
|---|---|---|
| One write a turn | 254 / 516 | 281 |
| **A turn writes all that it has queued** | **137 / 234** | **142** |
| That, and the executor's receive window is opened beforehand | 109 / 217 | 139 |
| Those, and heavy batches take the bulk connection to the executor ([the patch](heavy-batches-apart.patch)) | 140 / 249; under `perf` 150 / 289 | 150; 181 |
| Those, and the pacer takes a calm executor for 2.5 times as fast as it seems, and not 1.5 | 120 / 225 | 136 |

Only the first change stands out from the spread of runs, so only it was kept. A backlog from earlier turns still leaves a chunk at a time, so one large message holds a loop up for one turn at most.

Streams also move their unread bytes less often now, which by count spares a worker one or two copies of each batch in eight. It was not timed alone. The only run of the build with that
had 2.2% stolen and a machine whose memory was fresh: 177 / 287, with 148 for quiet senders, and 18,284 late.

## What stands in the way now

**The aims of 120 ms, and of 60 for quiet senders, are missed.**

1. **Workers.** Their turns fill 44 to 95% of a burst's first 300 ms, and the longest take 20 to 57 ms on the busier ones. They compute for about 70% of the time, and otherwise wait for cores that they share with primaries, disks
   and the generator. By my count a quiet cancel waits for about six such turns. A fifth of a worker is copying, a fifth the kernel, a ninth TLS and a quarter its own gateway's copies.
2. **Heavy queues.** Long turns make certificates late, so authors hold up to 1.6 MB back, and executors run dry for 40 to 100 ms in all.
3. **The executor's 280 ns.** With everything else perfect, that alone gives 120. [A quarter of it is address translation](dropped-prefetches.md#what-is-left).

I tried the first two, but other tenants then took 21 to 34% of the host, so **these runs decide nothing**, and neither change was kept. The switches are in the patch of probes.

| | p99 | the mean of `to_worker`; of `sync` | stolen, % |
|---|---|---|---|
| As it is | 583 | 17; 89 | 23 |
| A worker reads 256 KiB from a gateway in a turn, and not 1 MiB | 912, 1,560 | 47, 124; 42, 237 | 21, 34 |
| It reads 96 KiB | 1,617, 652 | 128, 86; 72, 30 | 29, 24 |
| Four times as much may lack a certificate | 1,057 | 47; 168 | 30 |
| That, with 256 KiB; with 96; with 96 and the bolder pacer | 1,193; 866; 1,000 | 62, 83, 80; 76, 35, 68 | 30, 32, 32 |

Smaller reads seem only to move the wait to the gateway's link, where quiet cancels cannot pass either. The next design to try is a connection of their own for heavy holders' copies, which a worker reads last.

## Why cancels do not run on several threads

That step was planned, and is dropped.

- The thread was idle for a third of the burst, so more threads would have gained nothing until the link was mended.
- No core is free. Executors and gateways have 14 to themselves, and the threads that share the other 17 used about 15.5. Workers already wait for those cores, and helpers for seven executors would take 7 to 21 more.
- [A helper lost before](bursts-in-short-loops.md#a-second-thread), and by that entry's count shards would save a third of a cancel at most.

Profile-guided optimisation was not tried. It gave 4 to 5% in a prototype, the README's command would need a profile that goes stale with each change, and two fifths of a live cancel are cache misses.
