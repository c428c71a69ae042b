# Keeping page faults off the hot threads

## Problem

On the test machine, a virtual one, the first touch of fresh memory costs milliseconds for each huge
page, and a burst makes every heap grow. A profile of `signal-burst` (10 s, two bursts, `perf` at 499 Hz)
had 12% of the executors' time inside the page-fault handler.

## Options

The machine was busy with other work throughout (load average 60 to 140), so latency said nothing. I
compared the share of each hot thread's samples that were in page faults, from one run each, and a
replica's peak memory in 14 s of `calm`. These figures steered the choice and are not current ones.

| option | executor | worker | gateway | replica in `calm` |
|---|---|---|---|---|
| mimalloc as it comes | 11.6% | 8.0% | 3.6% | 620 MB |
| Never give memory back | 15.3% | 5.1% | 2.7% | not measured |
| That, and a spare thread touches the next 32 MiB chunk | 1.5% | 0.7% | 0.5% | 1,130 MB |

I had expected that never purging would do most of the job. It did little, because in the first
seconds the heaps really grow: the engine remembers more than ten seconds of keys.

The spare thread works, but mimalloc keeps a separate chunk for each of several sizes of block, so the
reserve cost about 140 MB for a worker and 190 MB for a primary with its executor. With it everywhere a
replica passed its budget of 1 GB.

## First choice

Commit c3a7d47 never purges in any node, and keeps the reserve in all but workers. By the figures above
that is about 810 MB for a replica; I did not measure that mix. The reserve is also off where the pace is
over 2 ms, which spares a small machine's demo some gigabytes. The price is that a node's memory stays
at its peak, and that `src/memory.rs` knows two details of mimalloc. If those change it costs time, not
correctness, since the touch alters no content.

Not tried: a reserve of a few MiB past each size's frontier, which might make it cheap enough for workers.

## What it became

Timing each long turn showed that this was not enough. A huge page cost 9 ms to touch, workers spent 2.7
cores on page faults in a burst, and executors outran a reserve of one chunk and stood still for up to 87 ms.

| option | longest turn: executor, worker (ms) | replica after 10 s of `signal-burst` |
|---|---|---|
| One chunk ahead, none for workers | 44 to 212, 55 to 83 | 1,030 MB |
| Also 512 MB and 160 MB touched at the start | 53 to 80, 11 to 12 | 1,150 MB |
| 150 MB ahead for executors, 40 MB ahead for workers | 29 to 33, 9 | 1,560 MB |
| 90 MB ahead for executors; a fixed reserve for workers, with small pages beyond it (ecd13de) | 14 to 35, 4 to 9 | 1,130 MB |

The last stays. Other work shared the machine in all of these runs. The reserves are on at a pace of 3 ms or less.

## Holes, and when to refill

The reserve still missed chunks that the heap had jumped over, and each such page stopped a gateway for 10 ms
([the-tail-in-the-burst.md](the-tail-in-the-burst.md)). Commit ff04468 fills the gaps. The touching itself took two
cores in a burst, so since 42bf3e3 all but the next chunk waits half a second.

## Most of a replica was the allocator's

A replica took 1,160 MB in `calm`. A sampling heap profile found 375 MB alive in the primary's process, of 900 resident, and 35 of a
worker's 170. Of the 375, the engine had about 210 and the index of the past 110. Three things made the rest.

| change | primary's process; a worker, in MB, after 30 to 50 s of `calm` on a busy machine |
|---|---|
| Before | 879; 145 to 166 |
| The reserve touches what the allocator hands to a probe, and not whole chunks | 745; 149 to 154. It crept on to 835 |
| No reserve, to see the rest (a debug build from here on) | 670; 115 to 119 |
| No reserve, and no 4 MiB pages for blocks of 84 to 512 KiB, which each thread kept for each size | 593; 91 |
| That, with reserves of 64 and 24 MB | 680; 109 to 125 |
| No alignment asked for that mimalloc gives anyway. Each 64 KiB page of the engine had taken 80, and by then 128 | Not measured alone |

On an idle machine, all together: 771 MB for a replica in one run of `calm`, and 927 and 928 in `signal-burst`, where the build before
took 1,377 and 1,383 in turn. With 0.1% stolen the makers' p99 was 53 ms against 50, and quiet senders' 45 against 46. In the other
pair they were 116 and 101 with 12.9% stolen, against 89 and 68 with 6.2%.

A restart also touches three times its snapshot's size, on three threads, while it reads. That was not measured alone.

## The exact reserve missed the burst

With the reserve that followed probes of three sizes, executors took up to nine faults of a huge page in a burst, and seals lasted up to 20 ms. One traced run
each of `signal-burst`, with one worker a replica, on a machine that others also used:

| the executor's reserve | most faults of an executor in a burst | longest seal, ms | a replica, MB |
|---|---|---|---|
| Probes, 64 MB | 9 | 20 | 826 |
| Probes, 128 MB | 6 | 13 | 870 |
| Probes, with 64 MB more for blocks of 2 MiB | 10 | 13 | 859 |
| **Whole chunks, 90 MB** | 0 | 7 | 1,023 |

The runs' latencies followed the other load on the machine, so I chose by the faults. Whole chunks are back, for workers too. They cost about 200 MB.
