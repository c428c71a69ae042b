# Packed batches

## Problem

A million cancels in 200 ms are 47 MB for each of seven logs: 1.6 GB a second on one machine's disk, and four or five times that
47 MB between regions. A log keeps three spare files of 8 MiB, so half of the burst also went into files that had to grow.

I measured the disk with a throw-away program: seven writers that sync every 2 ms for 200 ms, beside seven that sync 4 KiB. These are
p50 / p99 of a large sync in ms, one run each, on a virtual machine that was also compiling.

| each log's MB a second | file | through the page cache | `O_DIRECT` |
|---|---|---|---|
| 66 | Written ahead | 1.2 / 7 | 2.7 / 12 |
| | Growing | 2.8 / 13 | 1.4 / 6 |
| | `fallocate` | 1.1 / 4 | 0.9 / 9 |
| 226 | Written ahead | 6 / 19 | 28 / 135 |
| | Growing | 67 / 73 | 38 / 96 |
| | `fallocate` | 13 / 59 | 36 / 123 |

At 66 the differences are noise. At 226 no way of writing is good, so there have to be fewer bytes.

## Options

| option | verdict |
|---|---|
| `O_DIRECT` | It took about half the CPU, and was no quicker. A worker serves fetches from its log on its own thread, and would then wait for the disk just when a peer has failed. Not built |
| More spare files | Still 6 / 19, and every small venue would write them at its start. Not built |
| A format of our own, by columns or by difference from the entry before | By count 12 to 20 bytes. It must know every entry's layout. Not built |
| **LZ4 over the body, once, by its author** | Chosen. Every batch is packed, so there is one path, and the simulator runs it |

A digest is still that of the plain body, and executors and fetches still get plain bodies.

The gain depends on the clients' keys. **The load generator's are counters, which flatters it.** Bytes for an entry of 47 or 48, on made-up batches:

| keys | a burst's batch | `sustained`'s | `calm`'s, of 12 |
|---|---|---|---|
| Counters | 19 | 21 | 30 |
| A counter and 32 random bits, much as the Rust SDK makes them | 27 | 26 | 35 |
| All random but the time | 31 | 31 | 37 |

Packing takes about 95 ns an entry at one worker, and unpacking 20 at each of six. In a profile of `sustained` the two were 5% of a worker's thread,
besides their copies. I did not time the venue with and without it.

## Crossing once for each region

Not built. One worker in each far region could pass a large batch on to its neighbours, which would halve what crosses again. But a commit needs those
neighbours' votes, so each would wait for one more hop, which measures 0.4 to 0.8 ms. If that worker froze, its neighbours would have to fetch, at 8 ms and a round trip, where now
they lose nothing. And it saves no CPU, since there are still six sends. It is worth building where the links between regions are what binds. It has since been
[built and measured](once-to-each-region.md).
