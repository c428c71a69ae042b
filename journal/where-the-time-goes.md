# Where the time goes

## The question

On one machine, seven replicas, their gateways and the load share 32 cores, so it cannot tell which of them a burst waits for. With a machine for each:
how far is the main job from the least time that the hardware needs, in which phase, and why are the last machines last? And with packets of
1,500 bytes, what holds heavy batches at their authors?

The smallest cluster that answers it has the main workload's shape: seven replicas of 8 cores, 14 gateways of 2, 14 load machines of 4, a conductor and a machine for the check.

## Method

A release build of bfccfa7f ran in turn with the floor, each time on a fresh venue with the default settings and the full check. Regions were 16, 20 and 24 ms apart,
and any other two machines 2 ms. Packets could be 60,000 bytes long. The machines are virtual AMD EPYC, and every packet passes through a tunnel, which is one thread on the machine itself.
**Other tenants took 1 to 66% of a replica's time**, 9 to 22% of the median one's, and which replicas suffered changed from run to run.

Each machine read `/proc` and its nodes' metrics every 25 ms in a burst, or `/proc` alone every 50 ms if it was no replica. That cost a replica about a quarter of a core,
so the second run of `signal-burst` went without. Clients' times come from the run's history.

**The limit.** A burst's last cancel is due at 200 ms. It needs two hops of 2 ms there and back, one round trip to the fourth nearest replica (16 ms, or 20 from the third region) and one sync
(0.3 to 0.6 ms, measured). That makes 21 ms for a request, and 225 for the burst. Bytes add nothing: with all seven sending at once, each replica received 150 to 333 MB/s, and a million packed cancels are about 25 MB.
One quiet core runs a cancel in about 150 ns, so that adds nothing either.

## The table

Times are in ms. Three figures with slashes are **half / 90% / the last** of the machines. Of seven replicas, 90% is the last. Two figures with a comma are **the median and the p99** of single cancels.
Semicolons part the bursts or the runs.

| | `signal-burst`: 300,000 cancels in 200 ms | `big-burst`: a million | `peak-hour`: 800,000 a second |
|---|---|---|---|
| **The limit** | 225 for a burst, 21 for a cancel | The same | 800,000 a second, 21 for a cancel |
| **It took**, until the last answer | 337; over 1,444; 273, and in the second run 270; 270; 259 | 764; 705, and then 737; 826 | 703,000 a second |
| Times the limit | 1.2 to 1.5, and once over 6 | 3.1 to 3.7 | 88% of the load |
| A cancel | 59, 1,715; 44, 100 | 255, 571; 239, 613 | 85, 401 |
| A cancel through the floor | 44, 553; 117, 542 | 276, 640 | 36, 113, with the whole load |
| Promises broken | `late`: 93,249; 7,913 | `late`: 315,098; 471,794 | `wrongly_throttled`: 3.9 million, `late`: 717,699, `unfair`: 328 |
| **When each machine had done its part**, from the burst's start | The first run's three bursts | The first run's two | |
| Load machines had sent it | 201 / 202 / 206; 200 / 209 / 215; 200 / 202 / 202 | 201 / 209 / 209; 201 / 203 / 203 | |
| Workers had admitted it † | 221 / 618 / 618; 206 / 225 / 225; 201 / 213 / 213 | 256 / 469 / 469; 226 / 396 / 396 | |
| They had synced it and sent it on † | 222 / 616 / 616; 220 / over 972; 208 / 215 / 215 | 269 / 676 / 676; 318 / 647 / 647 | |
| Executors had run it † | 303 / 566 / 566; not within 1 s; 252 / 688 / 688 | 751 / 829 / 829; 709 / over 962 | |
| Gateways' clients had every answer | 254 / 278 / 337; 268 / 1,436 / 1,444; 246 / 272 / 273 | 503 / 751 / 764; 556 / 647 / 705 | |
| **A cancel's mean time in each stage**, by machine, and then for single cancels ‡ | The first run | The first run | |
| `unread` at the gateway | 1 / 2 / 13 — 0.5, 16 | 2 / 8 / 11 — 1, 64 | 5 / 17 / 18 — 4, 128 |
| `gateway` | 0.4 / 0.8 / 2.4 — 0.25, 4 | 0.8 / 1.4 / 1.8 — 1, 8 | 1.4 / 2.4 / 2.5 — 2, 16 |
| `to_worker` | 2.7 / 5.5 / 5.5 — 4, 32 | 10 / 57 / 57 — 8, 128 | 4 / 17 / 17 — 4, 32 |
| `batching` | 0.7 / 0.9 / 0.9 — 1, 4 | 0.9 / 1.6 / 1.6 — 0.125, 16 | 1.3 / 5.3 / 5.3 — 2, 8 |
| `sync`, with the author's heavy queue | 2 / **225 / 225** — 4, **2,048** | 16 / **239 / 239** — 16, 512 | 3 / 23 / 23 — 4, 32 |
| `proposal` | 19 / 25 / 25 — 32, 64 | 43 / 50 / 50 — 32, 128 | 19 / 23 / 23 — 32, 32 |
| `certificate` | 0 / 0.7 / 0.7 — 0.125, 8 | 0 / 1 / 1 — 0.125, 0.125 | 0 / 4.9 / 4.9 — 0.125, 16 |
| `pacer` | 0.2 / 3 / 3 — 0.125, 16 | **102 / 123 / 123** — 128, 256 | 1.9 / 3.8 / 3.8 — 0.125, 64 |
| `vote` | 13 / 18 / 18 — 16, 32 | 10 / 24 / 24 — 16, 32 | 9 / 21 / 21 — 16, 32 |
| `batches` | 0 / 0 / 0 — 0.125, 0.125 | 2.4 / 9.7 / 9.7 — 0.125, 128 | 0 / 3.4 / 3.4 — 0.125, 0.125 |
| `queue` at the executor | 2.2 / 4.8 / 4.8 — 2, 32 | 20 / **124 / 124** — 16, 512 | **27 / 56 / 56** — 32, 256 |
| `engine` | 1.8 / 2 / 2 — 2, 8 | 3.2 / 4.3 / 4.3 — 4, 16 | 2.2 / 3.6 / 3.6 — 2, 8 |
| `reply` | 2 / 4 / 13 — 2, 16 | 4 / 7 / 10 — 4, 32 | 6 / 11 / 11 — 8, 64 |
| **Machines' time until 90% of gateways were done**, in % of their cores: computing, sending §, waiting for the disk, stolen, idle | | | Over the whole run |
| Replicas | 13, 21, 2, 26, 38 | 17, 25, 2, 20, 36 | 23, 21, 2, 22, 32 |
| Gateways | 8, 39, 0, 12, 41 | 10, 42, 0, 16, 32 | 10, 52, 0, 20, 17 |
| Load machines | 5, 21, 0, 21, 53 | 7, 24, 0, 19, 50 | 9, 28, 0, 25, 38 |
| A replica's disk: % busy, and MB/s | 37, 33 | 31, 48 | 35, 69 |
| Single threads, % running + % waiting for a core: executor, worker, primary, gateway | 44 + 9, 41 + 8, 22 + 10, 26 + 16 | **65** + 9, 50 + 10, 21 + 12, 31 + 23 | **78** + 6, 53 + 10, 24 + 11, 38 + 36 |
| **What the idle ones waited for** | Round trips: `proposal` and `vote` | The pacer, which waits for the executors' thread, and authors' heavy queues | The executors' thread |
| **Why the last were last** | The last executors were on the two machines with 59 to 70% stolen. In the second burst one worker held its batches back: see below | The last worker had 50% stolen in both bursts, and its gateways answered last. Executors ended within 25 ms of each other in the first, but for that machine's | More work: at the first price jump the capacity fell to 512,000, and it then stayed under 780,000 |

† When the machine's counter had 98% of its rise over the usual rate. It is coarse for a worker that gateways joined or left meanwhile, as with the 618. Two workers got none of a `signal-burst`, since gateways had left their slow machines.
‡ Those are the upper bounds of buckets, which double. § All that is busy outside the nodes' own code: the kernel, the tunnel and the sampler.

## What it says

- **`signal-burst` is within twice the limit, but for one tail.** Worker 1 held 1.2 MB of heavy batches for over a second. Its sockets were nearly empty, and it sent 0.2 to 1.4 MB/s on each link. Two of its peers'
  machines were 56 and 66% stolen, and round trips to them lay 10 to 35 ms over the shortest, in the calm too. `LinkRate` took that for a queue, and had set its rate before the burst began. So that fault needs no small packets.
- **`big-burst` waits for one thread, which is idle for a quarter of the time.** An executor spends about 430 ns on a cancel here, three times what a quiet core needs. That alone would end the burst at about 460 ms. The rest is heavy queues, and a pacer that lets less through than most executors could run.
- **`peak-hour` is bound by the same thread**, at 1.1 µs a message, while a third of each replica is idle. The floor carries it, and also 2.8 million a second, at 60 and 858 ms.
- Machines spend more on sending than on computing, and gateways four to five times as much. On gateways half of that is the tunnel, which a real network would not have.

## Again, after the changes

The build is c5132166 with a nearly final form of e2ad03d7. It has [the mended `LinkRate`](../docs/network.md#links-that-are-too-slow), [whole writes and the engine's fetches](where-the-burst-goes.md), [reserved log files](where-the-peak-hour-goes.md) and the new rule for the capacity.
These are other machines of the same kind, so the two tables did not run in turn, and they do not tell the changes apart. The median replica had 5 to 27% stolen, and the worst 15 to 62%. The limit and the notation are as above.

The last column asks whether the burst holds at the size that the venue is built for. **I asked for 1,000 machines, and no more than 500 were to be had.** It is a `quick` build, with 408 gateways of one core, 14 workers on machines of their own and a pace of 4 ms.
Its limit is 227, since a cancel makes one more hop.

| | `signal-burst` | `big-burst` | `peak-hour` | `signal-burst` on 500 machines, with 100,000 connections |
|---|---|---|---|---|
| **It took** | 246; 261; 242, then 271; 264; 286, then 245; 261; 274 | 853; 373, then 381; 576 | All 800,000 a second | 355; 306; 377, then 363; 448; 331 |
| Times the limit | 1.1 to 1.3 | 1.7 to 3.8 | | 1.3 to 2.0 |
| A cancel | 38, 63; 50, 115; 43, 106 | 87, 623; 119, 390 | 76, 271 | 81, 160; 80, 227 |
| Through the floor | 30, 93; 32, 159 | 102, 376 | | 50, 350 |
| `late`, the only promise broken | 4,665; 129; 10,875 | 84,530; 222,072 | 807,575 | 39; 22 |
| **When each machine had done its part**, in the first run | | | | |
| Load machines had sent it | 200 / 202 / 205; 200 / 202 / 202; 200 / 201 / 201 | 200 / 203 / 206; 200 / 202 / 203 | | 199 / 202 / 217; 199 / 201 / 211; 199 / 201 / 212 |
| Workers that had a part had synced it and sent it on | 214 / 217 / 217; 206 / 216 / 216; 209 / 217 / 217 | 224 / 781 / 781; 272 / 592 / 592 | | 223 / 260 / 294; 227 / 241 / 248; 222 / 243 / 721 |
| Executors had run it | 252 / 254 / 254; 252 / 254 / 254; 250 / 251 / 251 | 843 / 852 / 852; 376 / 379 / 379 | | 376 / 406 / 406; 279 / 304 / 304; 401 / 405 / 405 |
| Gateways' clients had every answer | 238 / 244 / 246; 237 / 244 / 261; 234 / 236 / 242 | 277 / 714 / 853; 287 / 364 / 373 | | 272 / 301 / 355; 253 / 269 / 306; 276 / 301 / 377 |
| **A cancel's stages** | | | | |
| `unread` | 0.5 / 0.5 / 1.4 — 0.5, 4 | 0.7 / 3.1 / 6.3 — 0.5, 32 | **14 / 32 / 32** — 4, 256 | 0 / 1 / 14 — 1, 4 |
| `gateway` | 0.2 / 0.2 / 0.4 — 0.125, 2 | 0.5 / 1.2 / 1.7 — 0.5, 8 | 1.6 / 2.2 / 2.5 — 2, 16 | 0.1 / 4.2 / 9.8 — 0.125, 2 |
| `to_worker` | 1.6 / 3.2 / 3.2 — 2, 16 | 7 / **131 / 131** — 8, 512 | 4.2 / 8.2 / 8.2 — 4, 64 | 3 / 30 / 44 — 4, 64 |
| `batching` | 0.8 / 0.9 / 0.9 — 1, 4 | 0.8 / 1.6 / 1.6 — 0.5, 8 | 1 / 1.9 / 1.9 — 1, 8 | 1.4 / 1.9 / 4.3 — 2, 8 |
| `sync` | 1.6 / 2.9 / 2.9 — 2, 16 | 8 / **144 / 144** — 8, 512 | 2 / 15 / 15 — 2, 64 | 3 / 24 / 37 — 4, 64 |
| `proposal` | 20 / 23 / 23 — 32, 32 | 26 / 30 / 30 — 32, 64 | 18 / 23 / 23 — 16, 64 | 28 / 34 / 34 — 32, 64 |
| `certificate` | 0 / 1.2 / 1.2 — 0.125, 8 | 0 / 0.6 / 0.6 — 0.125, 0.125 | 0 / 2.6 / 2.6 — 0.125, 16 | 0 / 0.8 / 0.8 — 0.125, 16 |
| `pacer` | 0 / 4.5 / 4.5 — 0.125, 16 | 11 / 21 / 21 — 16, 64 | 0.2 / 3.9 / 3.9 — 0.125, 16 | 0 / 8.5 / 8.5 — 0.125, 32 |
| `vote` | 5 / 19 / 19 — 8, 32 | 15 / 24 / 24 — 32, 64 | 10 / 22 / 22 — 16, 32 | 17 / 26 / 26 — 32, 64 |
| `batches` | 0 / 0.2 / 0.2 — 0.125, 0.125 | 0 / 5.7 / 5.7 — 0.125, 8 | 0 / 0.5 / 0.5 — 0.125, 0.125 | 2 / 11 / 11 — 0.125, 64 |
| `queue` | 0.6 / 4.7 / 4.7 — 0.25, 32 | 6 / **93 / 93** — 4, 512 | 5 / 18 / 18 — 4, 128 | 6 / 29 / 29 — 2, 128 |
| `engine` | 0.7 / 1.2 / 1.2 — 1, 4 | 2.5 / 6.1 / 6.1 — 2, 64 | 1 / 2.1 / 2.1 — 1, 8 | 2 / 2.5 / 2.5 — 2, 8 |
| `reply` | 1 / 1.1 / 2.9 — 1, 8 | 2.3 / 6.2 / 7.9 — 4, 32 | **9 / 12 / 13** — 8, 64 | 1 / 2 / 19 — 2, 16 |
| **Machines' time**: computing, sending, disk, stolen, idle | | | | |
| Replicas | 14, 24, 1, 9, 52 | 15, 24, 2, 20, 39 | 19, 21, 2, 18, 40 | 12, 24, 0, 8, 55 |
| Workers' own machines | | | | 9, 30, 1, 20, 40 |
| Gateways | 7, 42, 0, 10, 42 | 8, 44, 0, 9, 39 | 12, 53, 0, 18, 17 | 6, 17, 0, 11, 65 |
| Load machines | 4, 20, 0, 16, 59 | 6, 21, 0, 17, 56 | 8, 29, 0, 20, 42 | 2, 11, 0, 16, 71 |
| Threads, running + waiting for a core: executor, worker, primary, gateway | 43 + 7, 45 + 6, 26 + 7, 24 + 11 | 49 + 8, 49 + 8, 23 + 9, 27 + 15 | 56 + 7, 47 + 8, 24 + 8, **33 + 38** | 50 + 7, 41 + 14, 19 + 7, 7 + 9 |
| **What the idle ones waited for** | Round trips | One worker | Round trips, and the gateways | Round trips, at twice the pace |
| **Why the last were last** | They were at most 17 ms behind the 90% | A slower machine: one worker, with 56% stolen, held a sixth of the first burst until 781 ms. Workers' heavy queues waited 1.1 s in all for certificates, and not at all for round trips | Gateways' two cores are full, and over a third of their work is the tunnel | In the first burst, two gateways with 84 and 89% stolen. In the second, two that had a maker. In the third, gateways with a few cancels and little stolen, which I did not explain |

The count of admitted messages has moved to the gateways, so that row is gone.

### The steps between

These did run in turn, as `quick` builds on one set of machines. "Held" is the time for which workers' heavy queues waited for round trips, in a whole run.

| | packets | before the mended `LinkRate` | held, s | with a trial of it | held, s |
|---|---|---|---|---|---|
| `signal-burst` | 60,000 | 65, 610 | 5.2 | 44, 81; 62, 277 | 0; 0 |
| `big-burst` | 60,000 | 249, 695 | 3.7 | 266, 558 | 0 |
| `signal-burst` | 1,500 | **54, 119**, and every promise held | 0.1 | 72, 275; 75, 236, both `late` | 0; 0, but 0.5 each for a full port |

So the stall of a second is gone, and small packets show no gain. There the old build's worst machine had 21% stolen and the trials' 46%. The tunnels then carried 54 to 83 MB/s, and the floor took 41, 280.

## Ten minutes at the peak

Does `peak-hour` hold with a store, readers and a lost region? In each run the largest region was killed for 20 s.

| build | before the loss | after it | fills were readable after, p50 and p99 |
|---|---|---|---|
| bfccfa7f, for 600 s | 690,000 to 800,000 a second | **130,000 for the remaining 300 s.** The three replicas never caught up | 0.15 s before the loss. After it the readers could seldom log in |
| bfccfa7f, for 90 s | | 134,000 to 140,000 until the end | 0.17, 4.8 s |
| Two trials of the new rule for the capacity, for 90 s | 750,000 to 800,000 | 300,000 to 450,000, and nearly all 40 s after the restart | 0.17, 0.45 s; 0.13, 0.94 s |
| The second trial, for 600 s, with 7 to 29% of the median replica stolen | 510,000 to 770,000 | 170,000 to 510,000. One replica was not back in 280 s | 0.22, 22 s |
| **After all the changes**, for 600 s, with 3 to 21% | 800,000 | 800,000 | 0.08, 0.57 s |

The first run had two mistakes of mine. Its prices only rose, by 18% in the end, so liquidations began just before the loss. And my script killed the store with the region. The second run had neither, and collapsed all the same.
The capacity had fallen so far that every holder was in debt, and about 45% of an executor's time went to the ledger of shares: `Debtors::unpark` 15%, `Parked::add` 8%. A lower capacity then costs more, so it never rose again.

The last run never throttled, so **it does not show that a throttled venue recovers.** The one before it suggests that it may not on busy hosts: executors spent about 3 µs on a message while throttling, and 0.7 in the last run.

## What stands in the way

- **The steady rate.** 1.5 million a second holds, with the executor's thread 61 to 64% busy. Offered 1.75 to 2.8 million, it is 69 to 81% busy and executes 0.8 to 1.8 million. So throttling still makes a message dearer. On bfccfa7f, 1 million held, 1.5 million fell to about 700,000,
  and 2.8 million with two workers a replica to about 500,000. More workers cannot help while that thread is the limit.
- **The big burst's tail was one slow worker**, in the worst burst. Two gateways answered at 714 and 853 ms, and all the others by 325.
- **Hundreds of gateways.** Blocks are 84 to 87 ms apart with 408, where 327803b3 had 60 on other machines. Workers judged a gateway slow about 350 times in one run, set-up included, and many gateways had been waited for a whole second each. I did not find out whether the code or the hosts made the difference.
  [Shorter blocks break `late`](even-blocks.md#a-watermarks-stamp).
- **A lost region on 500 machines** broke `slow_failover` and `late` in both runs, and `wrongly_throttled` or `stalled` in one each. I did not trace them. On a cluster of that size the tunnel can also delay the first packet to a new peer.
- **Disks at the peak.** In ten minutes 8,691 blocks ran, and only 4,608 were marked as stored, though uploads were never over 41 s behind. The gap grew from 1,566 to 4,083 blocks after the loss. I did not trace it.

The clusters took 481 core-hours in all.
