# Giving the engine seams

## The problem

Exact fairness, several cores, stop orders and isolated margin all change the engine. In 0.3.0 it was one struct of 42
fields, and 58 files added methods to it. There were four actions for one order, and six tests of whether a cancel had come
first. Each table was listed six times for hashes and snapshots. The old rules were frozen by copy first, so the live
engine could lose its branches for them.

## Who owns what

`Engine` now has twelve fields, and the crate's doc lists them. The names were easy. The trouble was that most work spans
owners: to remove an order changes a book, a margin and the block's records, and to sweep may first fire an overdue timer,
which changes senders and fences. I weighed three shapes, and built only the last.

| shape | why not, or why |
|---|---|
| Pass each owner as an argument | A sweep needs six, through a dozen calls |
| Nest them: an `Exchange` owns accounts, access and books, and risk works on that | It costs no instruction, but it is the old struct under a new name, and cannot be lent in parts |
| Owners side by side, and *views* that borrow a few: `Ledger`, `Trading`, `RiskPass` | A view's fields say all that its code can touch. A shard can later build one from its own rows and the shared markets |

A view is defined in the folder of the owner that it changes, so it alone reaches that owner's private fields.

To make dependencies run one way, some things left the place that their names suggest:

- **The insurance fund, fees and the payment of funding are in `accounts`**, not `risk`. Every fill earns fees and cover,
  and pays a position's funding first. In `risk`, matching would depend on it, and it on matching.
- **The settled value and the funding rate are in `markets`**, since a lot's margin is made from them.
- **Matching is in `books`**, below `risk`, since a liquidation is a taker like any other.
- **The messages that wait for a seal left the open block.** Everybody writes records, and few need the queues.

A unit test reads the sources and fails if an owner names a later one.

Each owner lists its state once, as named sections. The hash, the snapshot, the restore and the import all walk that list. A
restore reads into an empty engine, checks the hash, and only then derives anything.

## One order, and one test

`Incoming` borrows from its message. The queues still hold the message as it was sent, since its record needs that.
Prefetching, placing and labels see only `Incoming`, and a mass quote makes one for each slot.

`Fences::barrier` has all six ways to stop an order. A cancel by label is asked about only at the order's commit. To ask
later too would change an outcome: a replace of an order that was refused its label would be `OrderGone`.

## What is shaped, and what is not built

An owner's fields are grouped by what they belong to: a sender or an account, a market, or the venue. Still venue-wide on an
order's path are the count in a tick, the count of cancel-alls, the count of orders, the meter and the block's body. A split by
holder must deal with those five. The word *trigger* is free for stop orders. Margin is by account alone, so an isolated
position can be an account with one market.

## Is it the same engine?

Two comparisons were made once, before any rule changed.

- The frozen and the live engine ran side by side on the recordings of 0.2.0's and 0.3.0's tests, with an import every 37
  blocks. Bodies, notices, details, bills and answers about accounts, risk and status were equal, over 30,337 blocks and
  731,720 messages.
- With real thresholds, large sweeps and overdue timers are rare. So 0.3.0's source and this one each ran 1,500 seeds of
  the twins' traffic, with tiny thresholds. All 150,000 bodies were equal.

One difference is possible, and showed in neither. A new market has a settled value from its listing, where rules 3 gave it one
at its first seal. A price in that same block so counts as a move, in a market that nobody holds.

## What it costs

Millions of instructions by callgrind, for the whole of `benches/engine`, of which about a third is the load generator. The
build had `opt-level = 3`, thin LTO and no overflow checks.

| | `burst` | `takes` | `sweeps` | `crash` |
|---|---|---|---|---|
| 0.3.0 | 15,530 | 11,686 | 10,401 | 7,167 |
| As first written | 15,902 | | | |
| A key that has just been claimed is not looked up again | 15,777 | 11,845 | | |
| `Incoming` borrows its parts, and a view is built only on the way to a rare call | 15,729 | 11,815 | 10,529 | 7,197 |
| Prefetching passes no view, and a tick is guessed from the newest | 15,652 | | | |
| A queued key's hash, which is 0, is not subtracted | 15,604 | 11,733 | 10,466 | 7,162 |
| A tombstone is reclaimed in line | **15,569** | **11,709** | **10,443** | **7,160** |
| Against 0.3.0 | +0.25% | +0.19% | +0.40% | -0.10% |

The seams alone cost a little more than that, since the guess, the hash and the inlining would also have helped 0.3.0. `burst`'s
CPU time cannot tell the two apart on a loaded machine: 1.92, 1.99 and 2.20 s before, and 2.39, 1.78 and 1.95 s after, in turn.

**The asserts are in those figures, and cost 20 million** in both `burst` and `takes` (0.13% and 0.17%). A key gets one outcome,
and a fill has lots and two positions. At each seal money is conserved, longs equal shorts, no book is crossed, and only takes
are still queued. Conservation reads no account: a running sum of balances less costs is all equity, since longs equal shorts.
A planted extra unit of fees, a remainder that rests across the book and a second outcome each tripped its assert.

**Wrong guesses.** I expected the views' indirection to cost most. Inside `place` it is 4 instructions an order, and building
them about 12. The largest cost was the one test looking up the key's stage, 53 an order. I then blamed making an `Incoming` in
each stage of prefetching, but the old accessors there were no cheaper.
