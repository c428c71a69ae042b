# The tail in the burst

## Problem

A quiet cancel's p99 in `signal-burst` was 45 to 81 ms, against 32 outside bursts. Timestamps on batches
explained only 36 of that. So I stamped single cancels at eleven points, from the due time to the client's read,
and averaged each stage over the slowest 2% alone. The stamps were never committed.

That view changed the question. The slow cancels were not slow everywhere. Nearly all belonged to one or two
replicas and one stretch of 100 ms, and had lost their time in one stage: 18 to 22 ms before one executor, or 12 to
66 ms before one gateway.

All runs here are the first 10 s of `signal-burst` on one 32-core virtual machine. Its speed drifted by 40% within
an hour, judged by the primaries' CPU time for the same work, so only neighbouring runs compare. Times are in ms.

## What helped

| change | before | after |
|---|---|---|
| Post-only orders take their place at the commit, so seals are short (4470faf) | 1,500 to 2,200 executor turns over 2 ms | 660 to 690 |
| A second executor also answers quiet cancels (ec4e82e) | Wait for the executor, p99: 10.9, 13.4, 11.1 | 6.5, 7.1, 8.1, 6.9 |
| The memory reserve has no holes (ff04468) | Quiet p99: 43.5, 49.6 | 33.0, 35.6, 38.1 |
| The gateway's table of copies is a ring, read ahead (90df89d) | Gateways in a burst: 2.7 cores outside the kernel | 2.2 |
| Workers index other replicas' entries only when a retry comes, hash only what came from a disk, and cut their lanes together (90df89d, b9cbfa1) | Workers in a burst: 4.1 cores outside the kernel | 3.0 |

The holes mattered most, and I had thought that problem solved. Counting page faults in each long turn showed
exactly one in nearly every gateway stall of 9 to 14 ms. The thread that touches memory ahead of the heap looked at
three addresses, and missed the chunks that the heap had jumped over.

The second executor works because executors are slow one at a time: one snapshots, or shares a core. It gets only
the cancel lanes' notices, so a burst of heavy cancels costs it nothing more.

## What did not

| option | result | |
|---|---|---|
| A common beat: batches, syncs and anchors on ticks of the wall clock, so that none waits half a pace (90df89d, removed in b9cbfa1) | Outside bursts, p50 25.8 and 26.5 with it; 25.6 and 26.5 with the clocks scattered | The wait for an anchor fell from 0.9 to 0.1, but fourteen logs synced at one instant and a sync rose from 0.5 to 0.9. It might pay where each log has its own disk |
| The leader names a batch on arrival, before its own sync (dc43889) | Switched every 500 ms within one `calm` run: 25.4 / 31.8 with, 25.3 / 31.7 without | The voters beside the leader then wait for their own syncs |
| That, and syncs twice as often in the leader's region | 24.7 / 30.2 against 24.9 / 31.0, likewise | Under 1 ms, for 3,000 more syncs a second. Not kept |
| A pace of 1 ms, or of 1.5 | Quiet p99 46.6 and 38.2, beside 47.6 and 38.0. Makers 126 and 86, beside 86 and 42 | The median gains 2 ms, and the burst lacks the CPU |
| Loops that rest 0.1 ms instead of 0.5 | p50 1 ms lower, p99 no better | A third more CPU |
| Reno for this kernel's BBR, in case pacing held a burst back | 35.6, 35.8 against 34.7, 32.7 | No effect on loopback |
| `O_DIRECT` for the logs, in a throw-away program with 21 writers | 0.46 / 1.25 against 0.49 / 1.17 | No effect |
| The pacer ignores the two slowest executors | 85.4 | Two slow ones can be in one region |
| Two gateways a replica | 40.6 against 49.9 | It only halved the share of senders behind each stall |

For a while batches of up to 16 KiB shared the cancel lane's connection, to save packets. That is free on
loopback, but on a real link a burst of them would fill the congestion window ahead of quiet cancels. The limit
is 1 KiB.

Switching an option within one run, and splitting the samples by time, was the only comparison that saw half a
millisecond through the noise. I should have started with it.

## A second look

The p99 of three bursts is the p99 of the worst one, and that was nearly always the first: 41.6 from gateway to gateway,
beside 33.2 and 35.4. This time each long turn also recorded its thread's CPU time, page faults and preemptions.

- **One more hole.** Turns of 9 to 10 ms had exactly one fault, at the same address in every gateway: 34 MB into the heap. The
  reserve began where the heap stood after its delay of 3 s. Since `1d71807` it begins where the heap does, and those turns are gone.
- **Busy threads shared a core while nine cores idled.** Most other long turns had lost 4 ms to one preemption, by another
  executor, gateway or generator thread. One slow executor also slows the pacer, so blocks grow, and so does the seal after them.

| placement, whole runs in turn on a slow host | quiet p99 | gateway turns over 4 ms | makers' p99 |
|---|---|---|---|
| Left to the kernel | 53.9, 64.2, 51.9 | 25, 12, 23 | 92, 157, 106 |
| **A core for each executor and gateway, with only the generators kept off them** (6cf97d8) | 43.8, 44.7, 44.9 | 6, 14, 7 | 91, 94, 86 |
| All other threads kept off them too | 47.4, 71.9 | 1, not recorded | 135, not recorded |

The last starves the generators, whose lag reached 78 ms. Pinning only the executors, tried earlier, had shown nothing.
This helps only where all replicas share a machine.

With that done, the slowest 2% lose most at the disk: 9 to 12 ms in two syncs, against 4.5 at the median. The one device is
bound by operations, not bytes. In a throw-away program with 21 writers, 8 KiB took 0.43 ms and 72 KiB took 0.70, and `O_DIRECT`,
with or without `O_DSYNC`, was within 0.15 ms of that. So I built two ways to spare it, and ran them in turn on an idle machine.

| design | quiet p99 in the burst | p50 of the whole run |
|---|---|---|
| As it was | 50.3, 39.9, 39.0, 42.7, 37.6 | 25.5 to 26.1 |
| Spare log files, history tables and snapshots wait out a burst (e8fbe40) | 41.5, 39.7, 39.7, 41.6, 39.4 | 25.5 to 26.2 |
| That, and workers far from the leader sync half as often (7469a83) | 39.5, 37.6, 41.2, 39.4, 39.2 | 26.1 to 26.6 |

The medians are within 0.5 ms, so 43b2fca removed both. I had been sure of the first, since bursts that met several such files
had syncs half as slow again. On a slower disk it may yet pay. Syncing a vote beside its batches, instead of after them, would by
these timestamps save 1.5 to 3 ms. I built that later: see [one-sync.md](one-sync.md).

## What is left

Beyond the 16 to 20 ms on the wire, a cancel spends about 8 ms at the median: three waits of half a pace, two
syncs, and nine hand-overs between threads. `metro` shows the same 8 ms on a floor of 2.

Where a quiet cancel's time goes, beyond the 16 to 20 ms on the wire. These are p50 / p99, from timestamps added to
commit 6932ccf for one 10 s run:

| stage | in a burst |
|---|---|
| From its due time to the socket | 0.1 / 1.2 |
| To the gateway | 0.5 / 1.8 |
| To the worker | 0.4 / 1.3 |
| Waiting for the next batch | 0.8 / 1.9 |
| To the leader's worker | 0.3 / 1.2 |
| That worker's sync and receipt | 2.4 / 5.2 |
| Waiting for the next anchor | 0.9 / 4.4 |
| The voters' syncs, and counting | 2.5 / 6.0 |
| The executor | 0.4 / 2.9 |
| Back to the gateway | 0.5 / 1.7 |
| To the client | 0.4 / 1.9 |
| All of it, with the wire | 26.9 / 34.2 |
