# What runs beside the executors

## The problem

[Seven replicas share 32 cores](sharing-one-machine.md), and their executors bind every heavy load. On one host a message cost an
executor 525 ns in `sustained`, and on another 1,200, though it had a core to itself on both. So what the other threads do to the
cache and to memory matters, even at low priority. On the fast host, in cores:

| | `sustained`, 1.43 million a second | `peak-hour`, 800,000 | of it the kernel's, % |
|---|---|---|---|
| Executors, and their couriers | 5.3, 1.1 | 4.7, 0.9 | 3, 34 |
| Gateways | 3.7 | 4.6 | 63 |
| The load generator | 4.2 | 5.8 | 54 |
| Records and the index | 2.6 | 1.0 | 10 |
| Workers | 2.5 | 2.0 | 32 |
| Logs and the archive's input | 2.5 | 2.0 | 55 |
| Primaries | 1.6 | 1.5 | 38 |
| Touching fresh memory | 1.5 | 1.7 | 99 |

Other figures here are from the slow host, an idle one with under 0.5% stolen, unless they say otherwise. Workloads were shortened, and
**each is a single run**.

## The archive

Records took 80 ns a message in a benchmark, and about 200 in the venue. Each block went through memory in ten passes, with 70 bytes of
slices and tables for each record. They are now made in stretches of 2 KiB, and rows load ahead of their tiles. The bytes are the same.

| ns a message, alone, on a busy machine | before | after |
|---|---|---|
| Input | 73 to 81 | 50 to 56 |
| Records | 68 to 94 | 56 to 63 |
| Fates | 28 to 41 | 32 to 42 |

Fewer passes gained nothing for the input until its rows were loaded ahead. Fates are no faster, but keep no copy of their keys.

## Memory

The reserve was rounded out to the allocator's chunks of 32 MiB, around probes that were themselves a chunk long. Chunks are now 16 MiB,
and it is rounded to huge pages. After 19 s of `calm` the largest primary has 601 MB for 674, and a worker 153 for 241. The price is less
to spare in a first `big-burst`: in one run on a busy machine, workers spent 1.2 cores on touching memory.

## Those two together

With them came three small changes. The disks' threads no longer spin and yield before they sleep, which was 8 to 14% of their time. A lone
TLS record goes by `send`, and a vertex is cut into fields without a copy. None was timed alone.

| | before | after |
|---|---|---|
| `sustained`, thousands a second in seconds 4 to 8 | 652 to 706 | 859 to 941 |
| Cores for its records and index | 2.1 | 1.6 |
| `signal-burst`, p99 of two bursts | 39.3, 36.9 | 33.9, 34.2 |
| `big-burst`, p99 | 471 | 387 |
| `calm`, cores in all | 10.3 | 9.9 |

Another run of the new build had 40 in both bursts, with the background threads placed otherwise, so that row proves little.

## Where a cancel of the burst waits

One key in 256 was stamped at each hop. These are ms beyond the wire: the mean, and that of the slowest 3%.

| stage | in the burst | outside |
|---|---|---|
| The load generator | 0.8, 1.3 | 0.2, 0.3 |
| Through the gateway | 0.8, 1.0 | 0.5, 0.5 |
| To the worker, and into a batch | 1.5, 2.1 | 1.1, 1.7 |
| To the leader | 1.1, 1.1 | 0.5, 0.8 |
| Waiting for the anchor | 1.5, 2.0 | 1.5, 1.1 |
| Syncs and votes | 2.2, 2.6 | 2.0, 3.1 |
| The executor | 2.0, 2.8 | 0.2, 0.3 |
| Back to the client | 1.5, 2.4 | 0.7, 0.7 |
| All, with the wire | 27.9, 34.3 | 23.2, 28.3 |

No stage stands out any more. A take spends 20 ms of its 55 waiting for its seal, and the slowest spend 35.

### Taking those waits out gained nothing that showed

Commit c927d376 ran in turn with variants of it, on a third host, where the floor had a p99 of 24. These runs had under 2% stolen, both
in all and in their second burst. Three with more had 41 to 58.

| each with those above it | p99 of two bursts | stolen, % | mean wait at the generator; the gateway | cores a replica |
|---|---|---|---|---|
| The courier takes the links after a busy 100 ms | 36.9, 36.7 | 0.2 | 0.8; 0.9 | 1.2 |
| **After 10 ms** | 56.2, 38.0 | 1.2 | 1.0; 1.5 | 1.2 |
| Turns are drawn out to 1.5 times their work, and not 3 | 37.4, 38.3 | 0.6 | 0.5; 0.8 | 1.2 |
| Nothing else runs on a gateway's core | 45.2, 36.6; 41.0, 34.8 | 1.5; 1.4 | 0.6; 0.6 to 0.7 | 1.2 |
| A pace of 1 ms | 35.4, 37.0 | 0.6 | 0.6; 0.4 | 1.6 |

What one stage gained, the syncs and the executor lost. The earlier courier stays, by reasoning alone: a burst was half over before it came.
The next two are in [a patch](shorter-turns.patch). With both, `sustained` had 948 to 973 in seconds 4 to 7, against 667 to 916 without. But `peak-hour` was
throttled from its fourth second, and not its sixth. With both, a whole `calm` took 1.03 cores and 735 MB a replica.

## What failed, or was not built

| option | result |
|---|---|
| The program's code on huge pages | 9.5 cores in `calm`, with and without |
| `SCHED_IDLE` for background threads; or long slices for them; or two threads for each engine | `sustained` had 869 to 924; 828 to 929; 838 to 883 |
| Those threads kept off the gateways' and the generator's cores | 679 to 888 |
| Records and fates made by two replicas, and copied | Not built. I estimate that the other five now spend one core of 26 on them, and each would lack old keys until its copy came |
| A batch sent once for each region | Not built. On one machine it is as many writes, and it adds a hop |
| Entries passed on as bytes | Not built. Decoding them is 3% of a worker |
| Workers unpack their peers' batches only for a retry | Not built. It is a fifth of a worker, but one late key or wrong clock would have them unpack all |

## What is left, in order

1. The executor's thread still binds `big-burst`, where a cancel is held for 165 ms of its 233, and `sustained` and `peak-hour`.
2. In `peak-hour` the busiest gateway and the generator's threads are up to 93 and 96% busy. A quiet message costs each a read and a write,
   and a write on loopback about 13 µs. Only more gateways would help.
3. In `calm` the busiest replica has 0.31 cores for its primary, 0.23 for its worker, 0.19 for its executor and about 0.18 for its disks. Most of that is paid
   for each pace, whatever the load. So 0.7 cores needs a pace of over 3 ms, and the burst's target a shorter one than today's.
