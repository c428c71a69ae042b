# One direct path in place of the lean path

## The problem

Release 0.5.0 ran a commit in two ways. The full rules took any entry. [The lean path](the-lean-path.md) took long runs of plain
orders and cancels, and was a second copy of the rules, cut into stages so that [several threads](a-table-to-a-thread.md) could share
it. The threads gained nothing (1.00 to 1.08 of one thread's time, for up to 380 ns more CPU an entry). Any label, deadline, mass
quote, limit on a grant or chosen leverage ended a run, so traffic that had them all cost about eight times as much as plain traffic.

## What was built

- Entries of every kind are read into a *piece* of 128, whose memory is loaded in four passes. An entry that is not plain is decoded,
  and is loaded by its outline. No table is ever behind, so no entry ends a run.
- The direct path holds no rule. It shows that most steps of a commit would do nothing, and calls the same code for the rest.
- `books::headroom` is the one conservative test. An order that passes it skips the exact checks, whichever way it came.
- `Shortcuts::NONE` turns all of that off. The tests of twins and two of the simulator's replicas use it.

The first commit removed 2,565 lines and added 988. `node --threads` is still accepted, and ignored.

## How it was measured

The machine, a virtual Zen 5, had a load of 50 to 300 from other work. Two builds of the executor's benchmark took turns every 100,000
entries under rules 5, and always ended with the same block. Figures are the CPU time of the executor's thread, over 3 or 4 s of each
load, in the `quick` profile. So they include few snapshots, and `peak-hour` is still opening rows.

**Both engines must be pinned to one core.** Without that, one pair of builds gave 0.81 and 0.96 for `sustained` in two
runs, and I believed the first for half an hour. Pinned, it gave 1.01, and 0.95 as the product of the first two steps below.

## What each step gained

Each row is the time over that of the row above, from one pinned run.

| step | a cancel of `big-burst` | `sustained` | `peak-hour` |
|---|---|---|---|
| The direct path, against the lean path | 1.04 | 1.05 | 1.14 |
| [Unnetted orders](unnetted-orders.md), and no stake for an order that never rests | 0.92 | 0.90 | 0.75 |
| The smaller changes below, with new tables for labels and filled takes | 0.97 | 0.95 | 0.95 |

So the direct path is a loss by itself on plain traffic. The lean path's short loops, one for each table, ran at more instructions a cycle.
What it buys is one copy of each rule, and no cliff for real traffic.

| smaller change | its gain |
|---|---|
| Asking again, three entries ahead, for a key's cell and a cancel's row | 5% of a cancel and 1% of `sustained`, unpinned. None could be seen pinned |
| Gathering a piece's notices, so that the long loop is compiled in the engine's own crate | 3% and 5%, in a run that also had the new tables |
| Testing margin in single words | Not timed apart |

## Against 0.5.0

These include flat tables and the new tables for labels and takes. The release is its own build, and the seed was not tuned to. Each
figure is one pinned run of 3 or 4 s.

| | ns an entry, 0.5.0 and now | ratio | wanted |
|---|---|---|---|
| `real`, which has labels, deadlines, mass quotes, limits and leverage | 3,083 and 892; 3,611 and 1,196; 2,986 and 898 | 0.29 to 0.33 | 0.5 |
| A cancel of `big-burst` | 302 and 278 | 0.92 | 0.5 |
| The same with the ledger awake | 309 and 267 | 0.86 | 0.6 |
| `sustained` | 372 and 352 | 0.95 | 0.6 |
| `peak-hour` | 748 and 626 | 0.84 | 0.5 |

**Only real traffic meets its target, and it still costs 2.5 times what plain traffic does.** The prototypes had reached 0.61 to 0.74
on the plain loads, built for x86-64-v3, and with loops of their own that repeated the rules.

## The roofline

Callgrind counted about 3,100 instructions for an entry of `sustained` before and 2,750 after, for the executor's whole thread. Under it
the executor falls behind, so both are scaled to the entries that were answered. Of the 2,750, running a piece takes 1,100, its rows'
hashes and fingerprints 130, loading it 380 and reading it 65. The rest is the seal, the body's hash and copying.

A cancel in a burst spent about 60 ns in loading, which is three misses that each need a new page, and about 60 in running. Two of
those misses, the index and the order's row, cannot be avoided, and cost 30 to 45 ns. By my estimate some 500 instructions are needed, or 40 ns.
So the engine's part could be about 80 ns where it was 130. The remaining 70 to 90 ns lay outside the engine.

## What failed

| idea | result |
|---|---|
| For a run of cancels, leaving levels and baskets to short loops at the end, with nothing prefetched for them (`cancels-in-runs.patch`, on ed045f9b) | A cancel took 1.36 to 1.40 times as long, and `sustained` 1.05 to 1.18, unpinned. I had expected those loops to overlap their own misses. They branch on what they load |
| Pieces of 32, 48 or 64 entries | 0.97 to 1.02 |
| Asking again for a new order's level, basket and cell of the index | 0.99 |

A loop for cancels that reads them in place and checks their times once for all would save about 140 instructions each, by my count. It
was not built, since it would be a second copy of those checks. With the ledger of shares awake a cancel takes the same path, and the
ledger's verdict adds about a quarter.

An order with a label or a deadline is loaded with its piece and skips the exact checks, but is still decoded and goes through
`Engine::commit`. Decoding it and encoding it twice again are about 7% of real traffic's time.
