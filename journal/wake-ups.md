# Fewer wake-ups and fewer syncs

## Problem

At the baseline `calm` took 2.2 cores a replica and about 20 in all, for 80,000 messages a second. Half of
the profile was the kernel: a small write to a socket costs about 10 µs here, and every one woke a thread.
The one disk does about 24,000 syncs a second, and 21 logs at a pace of 1 ms ask for 21,000.

## Options

A loop now rests outside its poller and takes input a few times a pace, and workers sync and feed their
executor once a pace (96ccba8). One run each of a 7 s `signal-burst`, on a noisy 32-core virtual machine:

| pace, turn (ms) | cores a replica | quiet cancel p50 (ms) |
|---|---|---|
| 1, 0.33 | 2.13 | 35.7 |
| 1, 1 | 1.57 | 36.6 |
| 1.5, 0.5 | 1.63 | 38.9 |
| 2, 0.67 | 1.46 | 37.4 |
| 2, 1 | 1.40 | 40.0 |
| 3, 1 | 1.28 | 42.3 |

A pace of 2 ms costs a millisecond or two at the median and frees a third of the CPU, which the burst needs.
A local cluster uses 2 ms with turns of 0.5 ms. Separate machines keep 1 ms as their default.

Three smaller things each showed in the stalls:

| cause | seen as | cure |
|---|---|---|
| Logs made their next files at full speed, all at once | From batch to receipt, p99 of 7 to 9 ms outside bursts | Pieces of 128 KiB with rests, and none in a burst: 5.7 to 6.0 ms |
| The same rests applied to snapshots | I suspected, and did not isolate, one slow executor in most bursts | No rests past 16 MiB |
| One core takes all of the disk's interrupts | Threads on it stood still for 15 to 37 ms | A local cluster keeps off that core |

Pinning executors to cores of their own changed nothing that I could see through the noise.

[the-tail-in-the-burst.md](the-tail-in-the-burst.md) and [one-sync.md](one-sync.md) have the later tries.

An idle venue of 0.1.0 still took four cores and wrote 86 MB/s, since it sealed and synced blocks whether or not anyone traded.
