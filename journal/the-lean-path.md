# The engine's lean path

## The problem

The executor ran 1.4 million entries a second on a 2.1 GHz Xeon, and had to run 2.5: 1.8 times as many. A prototype with fewer
features ran 3.1. **The engine came to 1.35 times, so that is missed, and a cancel in a burst is no cheaper than it was.**

The executor's benchmark sent no maker's notice, since every maker's number fell on one gateway. That was fixed first.

## How it was measured

The machine, a virtual AMD EPYC, had a load of 20 to 330, and one build took from 320 to 800 ns an entry. So a throw-away program
played the benchmark's traffic through the live engine and the frozen one of rules 3 on one thread, 120 commits each in turn. Figures are
the old engine's time over the new one's, with decoding and seals but no executor. The frozen engine has no overflow checks and no
ledger of shares. The last blocks' bodies were equal. Instructions were counted by Callgrind. Nothing was timed on an idle machine.

## The roofline

A small C program found that a miss is paid by the page, not by the line. Beyond 8 MB a prefetched random line took 15 to 37 ns, and a second
line in its 4 KiB page about 4 more, even with huge pages in the guest. A cancel and a quote each touch five or six cold pages, so
about 100 ns. The rest is instructions, and there were far more of those than I had thought.

## What each step gained

| step | `sustained` | a cancel of `big-burst` | instructions an entry |
|---|---|---|---|
| Stakes with sums, and no lists or tombstones; entries from bytes; a pipeline for each kind; sizes of positions loaded ahead | 1.13 | 0.78 | 3,040 |
| A short way for what is sure to succeed; windows of 16; one hash of a name; a market's terms in one line | 1.03 | 0.67 | 2,820 |
| Its closures inlined | 1.22 | 0.77 | |
| Its record written without building an entry in memory | 1.22 to 1.31 | 0.87 to 0.96 | 2,510 |
| A bit for each of a stake's first 64 cells; notices copied a window later; no entry built for the sleeping ledger | 1.31 to 1.40 | 0.91 to 0.96 | 2,370 |

`peak-hour` came to 1.34 to 1.38, and an entry there still costs about 2.5 times one of `sustained`. Its old figure has no
idle rows kept in proportion to the accounts, so that gain is included. The first step gave a whole executor nothing: 503 ns against 498, in one
pair of runs. The sizes that deleveraging needs went from 4.5% of the thread's samples to 2.4%, with their prefetching.

With the ledger of shares awake, `peak-hour` came to 0.85 and `big-burst` to 0.93. Its rows were not loaded ahead. Trying that gave 0.93 and 0.90.

## What failed, and my wrong guesses

- **That decoding and the lists were the cost.** No line has over 8% of the samples. A lean cancel is still 830 instructions, spread evenly
  over a dozen look-ups in paged tables, two row hashes, and checks of bounds and overflow.
- **That a cancel could do without tombstones for nothing.** They had put its stake, position and margin off to the next quote.
  It now pays those three pages itself, which ate all of its gain. Sweeps needed exact sums, so they stay gone.
- **Spreading prefetches evenly.** In the C program six misses added 35 ns to the work if they were spread, and 82 in bursts. In the engine
  a queue of addresses, drained between messages, gave 1.19 and 1.20 where bursts gave 1.36.
- Windows of 8 and of 32 could not be told apart.
- Several of the largest lines of the profiles were a copy of a struct whose fields had just been written.

## What it costs elsewhere

A stake's orders are in no order. So a page of open orders reads all that its senders have on the account, up to 100,000 rows, and
clearing sorts each dead stake once. The short way repeats the checks of `place` as a sufficient test, and a test of twins holds the two together.

## Not tried

- Flat tables in reserved address space, which need unsafe code and another way to snapshot. Paging was about 250 instructions an entry.
- A stake and its position in one page, or the open lots in the stake. That is one miss in five.
- A 64-bit hash of rows, for about 65 instructions. Building for AVX2.
- The seal in stages. It is now a sixth of the engine's time in `sustained`, and over a quarter in `peak-hour`.
