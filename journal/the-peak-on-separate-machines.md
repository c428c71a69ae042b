# The peak on separate machines

## The question

On one machine, seven replicas and the load share the cores and one disk, so a failure of `peak-hour` there may be the machine's. Only separate machines can answer these:

1. Does `peak-hour` exit 0 with packets of 1,500 bytes, a store and readers, and through a lost region?
2. Where does the time of `big-burst` and `peak-hour` go now, beside release 0.6.0 and the floor in turn?
3. Does a route that grows by 15 ms still hold cancels for seconds, as it did in 0.6.0?

The smallest cluster that answers them has the main workload's shape: seven replicas, 14 gateways, 14 load machines, a conductor, a store and a machine for the check.

## The answers

1. **No.** The machines carry the load, but `peak-hour` broke `late` in four runs of four, and throttled in two. When the largest region was lost, the venue fell to a fifth of the load for 8 and 13 s. Release 0.6.0 did no better.
2. `big-burst` has about half the p99 of 0.6.0, and ends at 2.3 to 2.9 times the limit. `peak-hour` waits for the executor's thread, as it did in 0.6.0. One slow replica is the tail of both.
3. **No longer.** The worst such burst had a p99 of 231 ms, where 0.6.0 had 10,535.

The checker judged 26 runs with 478 million copies, and found no breach of a safety promise. No node exited by itself or logged an error, and `status` exited 0 after every run.

## Method

A release build of 13fc3daa ran in turn with 0.6.0 (af35f341) and the floor, each on a fresh venue and under its own `bench`. All runs used one set of 38 virtual AMD EPYC machines, for 147 core-hours. Replicas had 8 cores and one worker.
Gateways and load machines had 4, since gateways of 2 cores were full in [the earlier runs](where-the-time-goes.md). Regions were 16, 20 and 24 ms apart, and any other two machines 2 ms. TCP was BBR, and clocks were set to the conductor's before each run.

**Packets had 1,500 bytes in every run.** Each passes through a tunnel on the machine itself. The floor carried 800,000 a second through them with a median of 28 ms, and 1.2 million at 33, with nothing missed. So no run needed larger packets.

Every `peak-hour` had SeaweedFS as its store, with `span_blocks = 512`. Twenty more senders traded beside the load, read each fill and polled their accounts, and at the end compared their past with what they had been told. They met no error and no difference.
In 40 s few blocks leave the disks, so this tests the store's writes far more than its reads.

**Two replicas were slow throughout, and both were in region 2.** Other tenants took 25 to 40% of replica 6 in nearly every run. Replica 5 often had little stolen, but its executor needed 1.2 to 1.4 µs for a message of the peak, where the others needed 0.75 to 0.96.
So it could not keep up with 800,000 a second, and fell up to 95 blocks behind. The venue is meant to hide three such replicas.

Each machine read `/proc` and its nodes' metrics every second and around each burst. In the first `big-burst` of each release it did so every 25 ms. A pair such as 48/695 is the p50/p99 of cancels within their share, in ms, and in the bursts if there are any.
"Stolen" is the percentage taken from the median replica and from the worst.

## Every run

The runs of each workload are in their order.

| | 13fc3daa | stolen | broken | 0.6.0 | stolen | broken | the floor | stolen |
|---|---|---|---|---|---|---|---|---|
| `peak-hour` | 48/695 | 7, 35 | `wrongly_throttled` 775,409, `late` 519,565 | | | | 28/287 | 11, 37 |
| | 52/610 | 4, 30 | `wrongly_throttled` 619,418, `late` 596,661 | 49/245 | 4, 32 | `wrongly_throttled` 373,490, `late` 276,952 | 28/229 | 15, 35 |
| | 45/119 | 5, 32 | `late` 45,725 | 42/252 | 2, 30 | `late` 652,080 | 27/216 | 16, 34 |
| | 46/213 | 3, 25 | `late` 182,222 | 44/279 | 4, 25 | `wrongly_throttled` 350,264, `late` 312,011 | 29/277 | 4, 26 |
| At half its rates | 31/70 | 3, 35 | `late` 3 | | | | | |
| `big-burst` | 160/433 | 6, 40 | `late` 20,584 | 154/1,133 | 6, 40 | `late` 448,492 | 266/928 | 5, 36 |
| | 142/505 | 9, 39 | `late` 10,883 | 133/1,357 | 8, 38 | `late` 467,014 | 299/1,137 | 4, 39 |
| | 153/463 | 6, 40 | `late` 107,053 | 130/833 | 7, 37 | `late` 103,505 | 381/1,642 | 6, 35 |
| `signal-burst` | 35/151 | 6, 39 | `late` 20,811 | 36/226 | 8, 38 | `late` 29,289 | 58/329 | 6, 37 |

In the bursts the floor is no lower bound here. It sends more bytes than the venue, its tunnels were 90% busy, and its gateways never leave a slow replica.

## The table

**The limit.** Distance and one sync ask for 21 ms for a cancel and 225 for a burst, [as before](where-the-time-goes.md#method). Small packets raise that. A replica received about 26 MB in the first 350 ms of `big-burst`, and the floor's
tunnels delivered 98 MB/s, so the bytes alone need at least 260 ms. The ratios below use 225. For the peak, the fourth best executor needs 0.85 to 0.91 µs a message, which allows about 1.1 million a second.

Times are in ms. Three figures are **half / 90% / the last** of the machines, and of seven replicas 90% is the last. Semicolons part the two bursts.

| | `big-burst`, first run | 0.6.0 after it | `peak-hour`, second run | `peak-hour`, third run | 0.6.0 after it |
|---|---|---|---|---|---|
| **The limit** | 225 | 225 | 800,000 a second, 21 for a cancel | The same | The same |
| **It took** † | 660; 510 | Over 1,175 in both | 785,000 a second | All | All |
| Times the limit | 2.9; 2.3 | Over 5 | 2.5 for the median cancel | 2.1 | 2.0 |
| A cancel | 160/433 | 154/1,133 | 52/610 | 45/119 | 42/252 |
| **When each machine had done its part** † | | | | | |
| Workers had synced it and sent it on | 283 / 566 / 566; 313 / 423 / 423 | 465 / over 1,175; 566 / over 1,175 | | | |
| Executors had run their own worker's | 381 / 861 / 861; 456 / 735 / 735 | 481 / over 1,175; 581 / over 1,175 | | | |
| Gateways had answered | 405 / 580 / 660; 430 / 505 / 510 | 479 / 1,154 / over 1,175; 528 / 1,059 / over 1,175 | | | |
| **A cancel's mean time**, by machine ‡ | | | | | |
| At its gateway, in all | | | 66 / 94 / 97 | 42 / 70 / 74 | 42 / 81 / 88 |
| `unread` | 0.5 / 2.6 / 3 | 0.5 / 0.9 / 1.3 | 0.5 / 2 / 4 | 0.5 / 0.9 / 2.6 | 0.5 / 2.7 / 3.8 |
| `gateway` | 0.4 / 1.1 / 88 | 0.4 / 10 / 34 | 0.3 / 0.8 / 5.2 | 0.3 / 0.5 / 0.6 | 0.3 / 0.9 / 0.9 |
| `to_worker` | 7 / 44 / 44 | 11 / 74 / 74 | 1.8 / 8.4 / 8.4 | 1.7 / 7.7 / 7.7 | 1.6 / 9.1 / 9.1 |
| `batching` | 0.8 / 1 / 1 | 0.8 / 1.1 / 1.1 | 0.9 / 2.5 / 2.5 | 0.8 / 2.2 / 2.2 | 0.9 / 3.1 / 3.1 |
| `sync`, with the heavy queue | 11 / 92 / 92 | **84 / 363 / 363** | 2.1 / 12 / 12 | 1.8 / 7.2 / 7.2 | 3.5 / 45 / 45 |
| `proposal` | 23 / 41 / 41 | 21 / 31 / 31 | 19 / 26 / 26 | 19 / 26 / 26 | 18 / 25 / 25 |
| `certificate` | 0 / 0.2 / 0.2 | 0 / 0.2 / 0.2 | 0 / 1.8 / 1.8 | 0 / 0.9 / 0.9 | 0 / 0.9 / 0.9 |
| `pacer` | **29 / 43 / 43** | 12 / 17 / 17 | **17 / 23 / 23** | 0.8 / 2.4 / 2.4 | 0.1 / 4.1 / 4.1 |
| `vote` | 11 / 32 / 32 | 16 / 28 / 28 | 10 / 20 / 20 | 7 / 19 / 19 | 8 / 18 / 18 |
| `batches` | 3.7 / 49 / 49 | 1.9 / 27 / 27 | 0 / 0.6 / 0.6 | 0 / 0.3 / 0.3 | 0 / 0.5 / 0.5 |
| `queue` | 15 / **173 / 173** | 26 / 173 / 173 | **20 / 1,318 / 1,318** | **13 / 849 / 849** | 16 / 955 / 955 |
| `engine` | 2.3 / 3.8 / 3.8 | 3.3 / 5.4 / 5.4 | 2.1 / 3.4 / 3.4 | 1.9 / 3.2 / 3.2 | 2 / 4.4 / 4.4 |
| `reply` | 2 / 5.6 / 9.4 | 1.5 / 3.1 / 4.3 | 1.3 / 3.4 / 3.9 | 1.2 / 2.2 / 3.1 | 1.1 / 3.7 / 4.1 |
| **Machines' time**, in % of their cores: computing, sending, on disk, stolen, idle § | | | | | |
| Replicas | 19, 27, 1, 11, 41 | 18, 28, 2, 10, 42 | 23, 28, 2, 11, 37 | 23, 27, 2, 9, 39 | 23, 29, 3, 7, 38 |
| Gateways | 8, 31, 0, 9, 53 | 7, 30, 0, 10, 53 | 6, 35, 0, 8, 51 | 6, 35, 0, 6, 53 | 6, 37, 0, 8, 50 |
| Load machines | 8, 24, 0, 9, 59 | 9, 24, 0, 4, 64 | 8, 31, 0, 9, 52 | 8, 32, 0, 6, 54 | 9, 35, 0, 3, 53 |
| A replica's disk: % busy, and MB/s | 23, 51 | 22, 46 | 26, 64 | 26, 65 | 30, 79 |
| Threads, % running + % waiting for a core: executor, worker, primary, gateway, a replica's tunnel | 56 + 7, 67 + 5, 24 + 10, 41 + 7, **82** + 2 | 60 + 6, 63 + 7, 24 + 10, 40 + 6, 80 + 3 | **74** + 8, 58 + 9, 29 + 13, 47 + 7, 76 + 5 | **73** + 7, 56 + 8, 28 + 11, 44 + 6, 77 + 4 | 76 + 8, 52 + 9, 25 + 11, 45 + 8, 75 + 5 |
| **What the idle ones waited for** | Batches on their way, and the pacer | Workers' heavy queues | Round trips, and the executors' thread | The same | The same |
| **Why the last were last** | A slower machine. Replica 5's worker and executor were last in both bursts, and one of its gateways | Worker 5 still held 1.9 and 0.9 MB after 1 s | A slower machine: region 2's four gateways were last, and replica 5 in `queue` | The same | The same |

† From the burst's start until the machine's counter had 95% of its rise over the usual rate. Readings 25 ms apart ended at 1,175 ms. Replica 6 and its gateways had almost no part in the new build's bursts, and are left out there.
In the three runs, each burst's slowest cancel took 353 to 594 ms, and with 0.6.0 it took 342 to 1,473.

‡ For a burst, these cover its first second. A stage is timed at the replica whose worker took the message. Gateways leave an executor that is behind, so clients did not wait for most of replica 5's `queue`.

§ Over the whole peak, or from 50 ms before each burst to 300 ms after its start, which is earlier than the 90%. Sending is all that is busy outside the nodes' own code. A tunnel is already 65% busy in `signal-burst`, so its share overstates how full it is.

## A lost region

These are `peak-hour` for 50 s. Every process of one region was killed at 12 s, and started again at 22.

| | region 0 | again | 0.6.0, region 0 | region 2, with the slow replicas | region 0, at half the rates |
|---|---|---|---|---|---|
| Stolen | 6, 32 | 3, 31 | 3, 32 | 6, 19 | 3, 30 |
| Blocks by which replica 5 trailed before the loss | 8 | 48 | 26 | 14 | 4 |
| The capacity | 150,000 to 178,000 for 8 s | 140,000 to 168,000 for 13 s | 63,000 to 158,000 for 16 s | Never lowered | 154,000 in one reading |
| Cancels in the second after the loss | 323/10,625 | 155/10,674 | 183/10,568 | 68/310 | 92/368 |
| Cancels from 14 to 22 s | 131/10,551 | 92/10,592 | 97/1,046 | 40/79 | 68/1,044 |
| Of those, never ran | 62% | 76% | 84% | None | 7% |
| `wrongly_throttled` | 9,680,264 | 11,137,837 | 16,632,481 | 0 | 414,523 |
| `late` | 3,090,280 | 2,263,219 | 419,577 | 230,260 | 234,240 |
| `slow_failover` | 657,436 | 592,834 | 610,488 | 20,000 | 62,977 |
| `unfair`, `stalled` | 4,606, 8 | 6,384, 1 | 2,576, 1 | 0, 1 | 0, 0 |
| The longest gap between blocks | 287 | 253 | 281 | 258 | 245 |
| Seconds from their start until the replicas were ready | 16, 24, 32 | 17, 20, 23 | 15, 28, 29 | 46, 51 | 11, 12, 13 |

The capacity follows the fourth best executor, which with four replicas left is the slowest. So some throttling was due here, since replica 5 carries only 500,000 to 800,000 a second. The fourth column agrees with that cause: it lost the slow replicas, and throttled nobody.
No run lost three replicas while the other four were all fast.

## A route that grows by 15 ms

These are `signal-burst`. The delay began about 1.5 s before each burst, and ended about 2 s after it. Each figure is one burst's p99.

| | 13fc3daa | stolen | 0.6.0 | stolen |
|---|---|---|---|---|
| Added to all that one replica sends, in six bursts | 92, 76, 88, 88, 104, 59, and **exit 0** | 2, 35 | 89, 568, 697, 1,717, 819, 326, with 8,826 copies in doubt | 4, 37 |
| Added between region 1 and both others | 70, 180, 58, with `late` 13,213 and none in doubt | 3, 30 | 2,232, 10,535, 2,177, with `late` 379,505 and 228,477 in doubt | 2, 29 |
| None added | 99, 161, 143 | 6, 39 | 241, 114, 98 | 8, 38 |

The first row says little about the worker's rule, since the gateways left the delayed worker in all six bursts of the new build, and in five of 0.6.0's. In the second they stayed. There the new build's heavy queues were empty 300 ms into every burst, while 0.6.0's still held up to 0.9 MB after 1 s.
One more run of that row began 2 s late, so that the delay ended as each burst began. It took 111, 231 and 98, with `late` 40,244.

## What stands in the way

- **A throttled venue is about four times slower, so it stays throttled.** After region 0 was lost, the three sound executors spent 3.2 to 4.4 µs on each message that they ran, against 0.9 to 1.0 before. The venue ran 140,000 to 270,000 a second, where even replica 5 had run 500,000 or so.
  In the first run the capacity stayed at 150,000 for 2 s more once no executor had over 70 ms of work waiting. I did not profile that time.
- **Makers' admitted cancels then wait at the pacer for seconds.** Their mean `pacer` was 1.3 to 3.0 s in three seconds of each run, which came just after replica 5 had worked off its backlog. One was answered as in doubt after 1.2 s, and its sender learned the outcome only after the key's deadline, which is the 10.6 s above.
  0.6.0 throttled more and held less, with a mean of 1.1 s in its worst second.
- **The first price jump is on the edge.** In two runs of four, and in two of three with 0.6.0, the capacity was cut for 2 to 4 s. In the new build the rate had fallen to between 570,000 and 710,000. The new build cut it to 360,000 and 410,000, and 0.6.0 to 610,000, so the new build refused about twice as much.
  In the second run, the five best executors ran only 65 to 84% of the jump's second, while messages waited at the pacer. Resting orders fell from 1.37 to 1.07 million. The five later jumps throttled nobody.
- **`late` has little slack at the peak.** The executor's thread runs or waits for a core 80% of the time. In the two runs that did not throttle, the gateways counted late messages in one second and in seven. Even half the load had three, so no run of the peak exited 0.
- **`big-burst` is bound by these machines' packets, and its tail by replica 5.** Executors ran for only 56 to 58% of it, and the bytes need 260 ms. Every example of `late` that I read in its reports had gone through a gateway of replica 5.
- **A slow replica does not catch up under the peak.** Region 2's two received 127 and 137 MB/s, which filled one's tunnel. They fell further behind, had to fetch snapshots, and were ready only 18 and 23 s after the load had ended.
