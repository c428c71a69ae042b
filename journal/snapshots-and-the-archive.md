# Why `peak-hour` reached no verdict

## The problem

In four runs, `bench` gave no verdict on `peak-hour`. One ended with "asking for certificates: no gateway is serving", and two were stopped
after 130 s.

**The wrong guess** was a regression in commit 55c3d5fb, which makes a gateway's look-ups wait for room on its link. Certificates do not go
that way.

The replicas' metrics showed the cause. Each writes a snapshot every 20 s, which grows to 490 MB at this load and took several seconds. The archive's
input shared that queue, so that no snapshot could reach the disk before the input of its blocks. Records wait for their input. So 500 to 870 MB
of blocks piled up behind each snapshot, and at 512 MiB a replica gives up records. In one run **all seven** had done so within 40 s, for 14 to 76 blocks
each.

A certificate needs its block's records. Those come back after 10 s with no further loss: from a peer, or by a replay where all have given up the same
blocks. Until then the read is `unavailable`, and `bench` gives up after 30 s. I saw the records given up, and a test shows that. I did not see the
error itself again, and the failed run's metrics were not kept.

## Options

| option | verdict |
|---|---|
| Let `bench` wait longer | Users would still be unable to read those blocks and their keys for as long as the load lasts |
| A larger backlog | Fresh memory is the dearest thing on this machine, and the limit would depend on the snapshot's size |
| Fewer snapshots | Restarts would take longer, and each snapshot would still do it |
| **A queue for snapshots, which waits for the input's ticket** | The order that matters is kept, and nothing waits behind a snapshot |

## Large files go past the page cache

Writing was slow as well. The kernel's search for fresh pages took 0.6 of the 2 cores of the primaries' disk threads. A small C program wrote 200 MB
in each way, twice, on a busy machine:

| how | processor time, ms | elapsed, ms |
|---|---|---|
| Cached, with a sync every 128 KiB, as before | 281, 396 | 801, 2,767 |
| That, and the pages dropped after each sync | 402, 414 | 2,963, 3,481 |
| `O_DIRECT`, 128 KiB at a time | 56, 120 | 218, 352 |
| **256 KiB** | 36, 68 | 128, 209 |
| 512 KiB | 31, 51 | 140, 182 |

I had expected dropping the pages to be enough, since the kernel would then reuse them. A file of under 256 KiB, a file's last part and a log's zeros
are still cached. So is everything on a file system that refuses direct writes.

The price is that a recent piece or snapshot is read from the device. None of those reads is on a thread that trades, but for a snapshot at a start.

## The rest of the wait

| step | what was slow | change |
|---|---|---|
| Certificates, and reading the blocks again | Five replicas had put off their index. Their readers took turns by job, and a turn of the index is a block of 4 MB | An index waits for reads, for 0.5 s at most, while a peer answers in its place and the load is not heavy |
| The checker's replays | Each read, decoded and judged every block on one thread | A second thread decodes |
| `unfair`, in a run that throttles | Each slice's level was worked out for each of ten windows, over a tree of 500,000 holders | Once, over a list, and without those that offered nothing |

## What it came to

One run each of `peak-hour` on an idle 32-core host, in `quick` builds. Both exited 1. All the changes above were timed together.

| | af35f341 | 26d891a1 |
|---|---|---|
| Set-up, s | 31 | 30 |
| Certificates, and the blocks again, s | 51 | 16 |
| The checker, s | 26 | 16 |
| The verdict came after, s | 150 | 104 |
| Cores for the disks' threads, but for the background | 3.2 | 1.7 |
| Cores for touching fresh memory | 1.7 | Under 0.2 |
| The seven primaries' memory, GB | 28.8 | 21.6 |

The second run may have found memory that the first had touched already, which a virtual machine gives out far sooner. A later run of the new code, the first on its host, took 1.4 cores for it.
[A later change](cores-at-the-peak.md#the-whole-workloads) gave back some of the gain in certificates.
