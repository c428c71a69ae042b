# What the executor's thread spends its time on

## The problem

That one thread limits `peak-hour`, `sustained` and `big-burst`. [Helpers](a-table-to-a-thread.md) had gained little, and had made a
burst's cancel dearer on one thread. **An entry now costs about a sixth less. That carried the first 8 s of `peak-hour` in one run, and
is far from enough for the other two.**

## The roofline

A virtual AMD EPYC at 3.5 GHz, with no hardware counters, and busy with other work. Small programs timed the memory, and Valgrind counted.

| | |
|---|---|
| A miss that something waits for | 180 to 270 ns, or 630 to 950 cycles |
| A prefetched one, in batches of 128; of 8 | 5 ns; 24 |
| Lines that an order touches, by reading the code; a cancel; a stake's first order | 18; 11; 10 more |
| Instructions for an entry of `sustained`, with its part of the set-up | 2,400 |

At four instructions a cycle those take 170 ns, and 15 lines take 75. The engine alone took 280 to 440, and 510 to 920 in `peak-hour`.
In a live `peak-hour` that was throttled to 570,000 a second, an entry took about 1,280 ns, and no function had over 8%.

I had expected a few misses that nothing prefetched to hide half of the time. They hid a tenth. The rest is instructions,
spread over deciding (550), stakes and margins (420), vetting (410), the levels, and the hashes of orders (180).

## What each step gained

A throw-away program linked the old engine and the new, gave them the executor benchmark's commits in turn, and compared their blocks.
Figures are the new time over the old, with all the steps above. Two copies of one engine gave 0.99 to 1.00.

| step | `sustained` | `peak-hour` | with the ledger awake | around a snapshot |
|---|---|---|---|---|
| A piece's lists are on the stack, and a wave's are kept. One thread reads an entry once | 0.95, 0.96 | 0.95, 0.95 | 0.96 | 0.94 |
| A take that must wait opens no stake. Takes are loaded 64 at a time, and each book's front once for them all | 0.90, 0.94 | 0.83, 0.90 | 0.90, 0.90 | 0.92 |
| Short lists lie in their rows. Only a minted key's row is read for its holder. Heaps follow 64 changes at a time | 0.92, 0.91 | 0.89, 0.88 | 0.87, 0.86 | 0.87 |
| Busy rows hash in 64 bits. Three branches go. The way to a shared page is prefetched. Tables of keys grow to a burst's size in one step | 0.86, 0.89 | 0.88, 0.87 | 0.81, 0.85 | 0.83, 0.84 |
| A partly filled order's note is hashed by its words | 0.89, 0.86 | 0.84, 0.84 | 0.83, 0.83 | 0.87, 0.83 |
| One unit of code generation, for the engine alone | 0.85, 0.86 | 0.82, 0.83 | 0.81, 0.80 | 0.79, 0.85 |

The state hash detects faults, not liars, so 64 bits for a row are enough. With one unit the engine compiles on one core. Two whole builds
at once, one of them with it, took 209 s on 32 cores. Four, of which one had a single unit for every crate, were not done in 400. Huge pages
and thin LTO were already on.

Two changes were not timed alone:

- On a starved machine `peak-hour` fell to nothing within 8 s, and 36% of the thread then read the ledger's debtors, one miss at a time. A lower
  capacity makes more debtors, so that fed itself. They are now loaded 128 at a time, and most are read once. A payment still visits each.
- Every executor put every gateway's details and refusals in a hash map, for 1.5% of a live thread. The first question now does that.

## The whole executor, and the venue

On an idle machine with 32 cores. The executor's benchmark ran three times, with nine copies at once, in ns an entry of its thread:

| | before | one thread | three |
|---|---|---|---|
| `peak-hour`'s first 6 s | 804, 903 | 692, 741 | 651, 657 |
| Its median commit with a seal, ms | 4.5, 4.9 | 3.8, 3.9 | 3.7, 3.9 |
| A cancel of `big-burst` | 383, 506 | 317, 386 | 240, 353 |

My script lost the third run, the row of `sustained`, and its live runs on one thread. A burst's cancel costs 17 to 24% less, which is about what
helpers had added. The allocator's misses on each piece's lists stood out in its profile, but I did not prove that they were the cause.

On a busy machine, `sustained`'s first 6 s took 332, 345 and 316 ns an entry on one thread, which is 2.7 to 3.0 million a second. An older build
beside it, which also lacked other work on the archive, took 486, 437 and 476. Helpers stay away from such a machine.

Whole venues ran once each. Those of `peak-hour` were cut to 8 s, and stopped before their verdicts.

| | before | now | now, with two threads |
|---|---|---|---|
| `peak-hour`: thousands of outcomes in seconds 6 to 8, after its prices jump | 723, 480, 517 | 637, 758, 863 | 754, 608, 584 |
| Thousands refused in all | 756 | **0** | 496 |
| Stolen, % | 0.2 | 2.2 | 0.1 |
| One burst of `big-burst`: p50 and p99, ms | 331, 557 | 304, 474 | |
| Its `late` messages | 2,257 | **82,430** | |

In `peak-hour` executors were still 95% busy, and the machine used 29 cores, so there is no slack. In the burst they were 68% busy, and
workers and gateways about as much. I do not know why more were late.

## What failed

- **Gathering a pass's addresses, and prefetching them back to back.** In a small program a miss cost 7 to 11 ns that way, and 20 to 24
  with 40 instructions between prefetches. In the engine it gained nothing in `peak-hour` (0.87, 0.88), and lost all the gain in `sustained`
  (1.05, 1.05). It did show that prefetches are only about a sixth of the time. [The patch](gathered-prefetches.patch) applies to 0538599c.
- Pieces of 32, 128 or 256 entries, for 64: within 5% either way. Other hints than the nearest cache's were no faster in the small program.
- Shards by holder, and a seal on other threads, were not built. One machine has no core left for them, and on
  separate ones helpers gained nothing. Cancels still wait for a seal.

## What is left, in order

1. Fewer instructions. A row is found through a table of pages and two checks, some 35 times an entry. Derived tables need no pages to share.
2. Stakes, positions and their lists are a quarter of `peak-hour`. A stake that held its own open lots would spare a row, an index and a list.
3. The seal is 28% of it, at 3 to 4 µs a take, with no large part.
4. After each snapshot the engine copies the pages that it writes to, and most rows in the positions' pages are blank.
5. Shards by holder, for machines with cores to spare. Unlike a table to a thread, they would hand few lines from core to core.
