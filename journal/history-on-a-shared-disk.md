# History and snapshots on the disk that the logs need

## The problem

Every cancel waits for two syncs on four replicas. The executor shares that disk and has the most to
write. By arithmetic, at 1.5 million messages a second seven replicas on one machine would write about
525 MB/s of batches, 700 MB/s of blocks, 440 MB/s of retired keys and 220 MB/s of snapshots, to a disk
that does 1.1 GB/s.

## What a large write does to a sync

A throw-away C program ran 14 threads that each overwrote and synced 8 KiB every 1.5 ms, as the logs do,
while one more wrote 300 MB (ext4 with `discard`). The machine was busy with builds and each row is one
run, so the figures are for steering.

| how the 300 MB were written | took, ms | the logs' sync, p99.9 / max, ms |
|---|---|---|
| nothing written | | 1.7 / 1.9 |
| one sync at the end | 849 | 54 / 89 |
| a sync every 4 MiB | 726 | 3.7 / 5.4 |
| **a sync every 512 KiB** | 756 | 2.1 / 2.9 |
| a sync every 128 KiB | 1314 | 1.1 / 2.9 |
| `sync_file_range` every 512 KiB | 1015 | 1.4 / 2.4 |
| `O_DIRECT`, 512 KiB at a time | 150 | 2.3 / 2.9 |

A sync every 512 KiB stays. `O_DIRECT` is five times faster for the same tail, but needs aligned buffers
and is not offered by every file system, and a snapshot that is lent at once would be read back from the
device on the executor's thread. It is the thing to try if snapshots ever take too long.

I had expected writing to be the danger, and timed the deletion only because the program had to clean up.
Deleting the file held up every sync for longer than any gentle way of writing it:

| how the 300 MB were freed | took, ms | the logs' longest sync, ms |
|---|---|---|
| at once (eight runs) | 25 to 63 | 12 to 34 |
| 16 MiB at a time | 70 | 8.8 |
| **4 MiB at a time** (two runs) | 123, 130 | 3.3, 7.0 |
| 1 MiB at a time | 308 | 10.5 |

With seven replicas one snapshot is deleted every three seconds, so this would have reached the p99.
Commit 311ca43 frees large files in steps.

## What to keep when it cannot all be written

[the-archive.md](the-archive.md) has since replaced this choice.

The options, of which only the last was built:

- Write everything and slow execution down. Then history sets the venue's throughput. That is right for
  an archive follower, and is what `everything` does.
- Keep no key archive, and scan blocks for an old key. One look-up would read eleven seconds of blocks,
  and blocks are the larger of the two.
- Limit the rate, let bursts wait in memory, and leave gaps beyond that. A gap is safe as long as it reads
  as "too old", so each key file names the range of creation times that it holds in full, and "never ran"
  is said only inside such a range.

The first version went on writing at its full rate however much it dropped. At the top rate that would
spend 170 MB/s on an eighth of the blocks, so since 885fb24 dropped bytes count against the rate too.

## Snapshots

A snapshot of 60,000 accounts at normal load was 56 MB. Capturing it took 0.3 ms on the executor's thread,
encoding it 46 to 70 ms on the disk's, and restoring it 0.54 to 0.82 s (three runs, on a busy machine).

A stored snapshot is on average ten seconds old, which is 800,000 messages at normal load. So a lender
takes a fresh one instead of making the borrower fetch and run those too.

The cost of a snapshot comes after the capture, when the engine copies each page that it changes. Since
f3b59bb a snapshot that falls due in a burst waits for its end. That rests on this reasoning alone: the
machine was too busy to measure the difference.
