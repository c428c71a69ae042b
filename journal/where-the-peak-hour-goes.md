# Where the peak hour's time goes on one machine

## The problem

`peak-hour` offers 800,000 messages a second for 40 s. The venue carried that for 20 to 30 s, and then fell to about 640,000 for a while. Cancels' p99 was 330 to 420 ms, where 0.5.0 had 194
at a lower rate. Nobody knew why.

## How it was measured

A script read every node's `/status`, each thread's `schedstat` and `io`, and the disk's counters once a second. That costs a little itself. The host was an idle one with 32 cores and
no AVX-512. Its one disk is virtual, with ext4 and no journal. Builds were `quick`, and **each row is a single run**. Most were stopped before their verdict. Times are means at the gateway unless
they say otherwise, and the figures for single seconds are good to about 3% of their column's largest.

A run on the machine that builds shared was worthless, even with those paused: it collapsed in its first second.

## The fall is the disk's

This is the second run on its host, of commit bfccfa7f. Nothing was stolen.

| seconds | executed, thousands a second | capacity | a cancel, ms | cut to synced, ms | votes, ms | executor's queue, ms | written, MB/s | a write at the device, ms | idle cores |
|---|---|---|---|---|---|---|---|---|---|
| 1 to 5 | 787 | 2,000 | 46 | 6 | 11 | 10 | 406 | 0.2 | 4.1 |
| 6 to 8, after the first price jump | 707 | 705 | 69 | 8 | 12 | 24 | 525 | 0.2 | 3.0 |
| 9 to 21 | 804 | 2,000 | 40 | 2 | 11 | 8 | 542 | 0.2 | 4.1 |
| 22 to 24 | 792 | 2,000 | 69 | 21 | 23 | 13 | 421 | 1.8 | 4.4 |
| **25 to 27** | **443** | **190** | **218** | **155** | **35** | 11 | 359 | **3.4** | 5.8 |
| 29 to 40 | 792 | 2,000 | 45 | 5 | 12 | 16 | 547 | 0.2 | 3.8 |

Once it has taken 11 to 15 GB, the device carries only 300 to 400 MB/s for some seconds, and each write takes ten to twenty times as long. That looks like a cache on the host that has filled. I could not see the host.
0.5.0 never got there so soon, since it carried less.

| suspect | experiment | result |
|---|---|---|
| The disk | The same build, with the data folders in memory | **No copy was throttled in 40 s,** and no second's mean passed 37 ms |
| Snapshots | One a minute, in place of three | The same fall, in second 33 |
| Keys that retire; the index; tables that grow | The run with no disk had all of them | Not the cause |
| Fresh memory | Its threads took under 0.4 cores in those seconds | Not this fall's cause, but [another's](#what-stands-in-the-way) |

Two rules then made it worse. A worker's window for heavy batches took the slow syncs for a queue of its own making, and shut. With that rule switched off, "cut to synced" peaked at 60 ms in place of 275. The
capacity then dived, which spared the disk little, since snapshots and the archive's backlog took what the logs left.

## Fewer bytes

| writer, MB/s in seconds 9 to 21 | before | after |
|---|---|---|
| Workers' logs, with the zeros ahead of them | 328 | 166 |
| Snapshots, the archive's input, primaries' logs, records and the index | About 235 | The same, and about 180 while the device is slow |
| All | 561 | 421 |

**A busy log reserves its files.** A file is reused only after about 27 s, so until then each byte was written twice. [An earlier trial](cores-at-the-peak.md#the-disk) of `fallocate` had lost, with stalls of
10 s. It ran beside other work, and on a quiet machine the same patch showed none. A sync's mean was 3.7 ms with zeros and 4.0 without. **It was not timed on a file system with a journal,** where each sync of
reserved room is also a commit. A log that is not busy still writes zeros, and a file that is reused needs neither.

**A large file waits for the log.** Snapshots are now the largest writer, and the only one that can wait for seconds. Beyond 32 MiB a file rests after each piece while the process's log syncs more
slowly than usual (`store/src/congestion.rs`), for 10 s at most. The two changes were timed only together. In that run the device was slow from second 37, a cancel then took 73 ms, and nothing was throttled.

| not built | why |
|---|---|
| Let the archive's pieces wait too | Records are given up after about 3 s of backlog |
| Compress snapshots | By reckoning zstd would save 100 MB/s for half a core, and cores are as short as the disk. Leaving out only the constant bytes of keys saves a third of them with counters for keys, and a sixth with random ones |
| Make a log's files while the venue is idle | Every start would write 600 MB for each worker |
| `FALLOC_FL_WRITE_ZEROES` | This device cannot |

## The archive's core

With their usual low priority the archives' threads got 2.0 cores, and the seven replicas gave up the records of 255 blocks. That is what can leave `bench` [without a verdict](snapshots-and-the-archive.md).
The core that takes the disk's interrupts was kept free of all threads, and was mostly idle. These threads may now use it. Set from outside in three runs on that host, it gave them 2.4 to 2.6 cores, and 0, 0 and 63 blocks were given up.

## What gained nothing

| experiment | result |
|---|---|
| A pace of 3 ms; of 4 | Primaries took 1.33 and 1.20 cores in place of 1.42, and workers 3.08 and 2.83 in place of 3.03. Neither run was quicker, and both were throttled |
| The archives' threads on the executors' cores too | Throttled from second 4 to the end. The host was busier in that run, so it proves little |

## Whole runs, before and after

Commits bfccfa7f and 44f3f774 ran in turn on another host, with their verdicts and without the script. The second has these changes, and also a new rule for capacity and whole writes on links. It lacks
the later change to the heavy batches' window. **Every run exited 1, and the later build's p99 was the worse in two pairs of three.** Those two runs also lost the most time to the host, so the cause is not known.
No safety promise broke. The first run of bfccfa7f was the host's first.

| | bfccfa7f | 44f3f774 |
|---|---|---|
| Stolen, % | 0.03, 0.04, 0.04 | 0.38, 0.96, 0.07 |
| Executed, thousands a second | 762, 747, 783 | 754, 783, 800 |
| In-share cancels, p50 | 62, 67, 51 | 88, 80, 53 |
| Their p99 | 349, 468, 318 | 953, 1,038, 240 |
| Those missed, thousands | 292, 372, 98 | 414, 104, 0 |
| `wrongly_throttled`, thousands | 1,513, 2,131, 684 | 1,844, 683, 0 |
| `late`, thousands | 215, 652, 310 | 3,843, 1,276, 61 |
| `stalled`; `unfair` | 0, 1, 2; 27, 56, 0 | 10, 3, 1; none |
| CPU for each replica, ns a copy | 3,790, 3,760, 3,710 | 3,950, 3,870, 3,820 |
| The verdict came after, s | 110, 107, 103 | 109, 116, 101 |

The limit for a cancel is the wire and two syncs, which [a program that does nothing else](../docs/performance.md#beside-a-peer-and-the-floor) has at 20 ms, and 24 at p99. By reckoning a message needs 610 ns of a replica's CPU.
This is where a cancel's time went in the third pair, in mean ms. A batch's sync runs beside its proposal and votes.

| stage | waits for | bfccfa7f | 44f3f774 |
|---|---|---|---|
| Generator | A core, and its turn | 4.0 | 3.4 |
| Unread, gateway, to the worker, batching | Busy threads' turns | 5.6 | 6.0 |
| Cut to synced | The disk, and the window | 12.7 | 11.4 |
| Proposal and pacer | The wire | 13.4 | 11.9 |
| Votes | The wire and the disk | 15.2 | 15.1 |
| Batches, queue and engine | The executor's thread | 13.6 | 11.3 |
| Reply | The gateway's turn | 4.6 | 5.2 |
| At the client | | 66.7 | 64.1 |

In that run of 44f3f774 executors took 6.3 cores, gateways 5.9, storage 4.2, workers 3.6, primaries 1.5, and the generator and conductor 6.7. That is 88% of the machine. In a traced run primaries waited for a core 2.3 times as long as they ran.
The slowest cancels came in the last four seconds, with a p99 of 326 to 403. In most of the others it was 80 to 150.

## What stands in the way

1. **The cores.** No second of these six runs had a p99 under 72 ms. The 17 cores that executors and gateways leave are full, and half a percent of stolen time came with twice the mean latency.
2. **The disk still has slow spells,** by the look of the syncs' means and of the last ten seconds of each run. Snapshots are now the most bytes.
3. **A host's first run.** The nodes grow by about 8 GB in 7 s, and memory that the virtual machine has never touched took up to 4 cores meanwhile. All three first runs were throttled by their fourth second.
4. **A restart.** In one run of `peak-hour-restart` with 44f3f774, which had no verdict, the replica served again 41 to 44 s after its start. The aim is 20. It replays at about 1.3 times the others' rate, so each second
   behind costs three, and it starts over ten behind. Loading a snapshot took 4.4 s in the executor's benchmark, with a flat profile.
5. **The verdict.** Of about 105 s, set-up is 27, the load 41, reading the past again 14 to 21, and the checker 17. None was changed.
