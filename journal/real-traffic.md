# Tuning the executor on real traffic

## The problem

The executor sets the makers' p99 in `signal-burst` and the ceiling of `sustained`, and a message costs it much more on the
running venue than in the engine's benchmark. In a profile of the venue the engine was about four fifths of its thread, and the
kernel a tenth. The benchmark had missed three things: cancels that overtake their orders, replaces, and orders that open a stake.

## Method

I recorded one executor's input in real runs. A throw-away program linked the old engine and the new, gave each block to
both in turn on one thread, and compared their headers, which always matched. With the same code on both sides it gave ratios of
0.97 to 1.01, while the times themselves varied by a factor of two.

## What was kept

New time over old, as the range of all runs of 7e6ee30 and the step before it:

| input | mixed blocks | blocks of the cancel burst |
|---|---|---|
| `sustained` at 900,000 a second, 450 to 620 ns before | 0.87 to 0.95 | |
| `signal-burst` | 0.88 | 0.97 to 0.98 |
| `many-accounts`, 2,100 to 3,000 ns before | 0.59 to 0.60 | 0.87 to 0.90 |
| `deep-books` | 0.98 to 1.01 | 0.97 to 1.02 |

- A replace prefetches for the order that it will reclaim, and an order that is cancelled already only for its authority.
  Rejections and removals are encoded by hand. Together 0.93 to 0.96 on `sustained`, and nothing elsewhere.
- Rosters are arrays in place of two trees, and a new stake's grant, position and rosters are prefetched. That is the rest. It costs
  80 MB with 600,000 accounts, and a maker's idle cancel-all in one market takes 1.2 µs where it took 0.4.
- A sweep walks 32 stakes' lists side by side: 221 and 246 ns an order, where the step before took 280 and more.

On the venue, 85be42b against 7e6ee30 in turn on a second 32-core machine, with each workload cut to 11 s:

| figure | before | after |
|---|---|---|
| `signal-burst`, makers' p99 in ms | 103, 137, 88 | 88, 56, 50 |
| Quiet senders' | 54, 43, 46 | 38, 42, 42 |
| `many-accounts`, makers' | 188, 93, 131 | 93, 73, 116 |
| Quiet senders' | 66, 51, 48 | 54, 50, 56 |
| `sustained`, thousands executed a second | 1,104, 1,156, 1,171 | 1,138, 1,290, 1,307 |

The goals of 40 ms and 1.5 million are not met, and every run of `sustained` broke `late` and `unfair`.

## What did not help

The runs on the venue are single ones, of 7 to 11 s.

| option | result |
|---|---|
| Each stage of prefetching in a loop of its own, of 4, 8 or 16 | 0.91 to 0.96 on `sustained`, and 0.89 to 1.15 in bursts: no better |
| No pacing of heavy cancels | Makers' and quiet p99 of 113 and 104, against 61 and 47. At 900,000 a second, 804,000 executed |
| A pacer that starts half as fast again, and heeds only a queue that has stood for 25 ms | 110 and 74. At 900,000, 866,000 executed |
| A core for each executor | At 900,000 a second, makers' p99 of 458 against 496, and about the same CPU a message |
| Executors at nice −15 | Their longest wait for a core fell from 56% of a second to 4%, and that p99 to 358. But in the burst the quiet p99 was 75 and 62, against 45 and 49 |

Not built: a second thread for decoding and hashing, which are under a tenth of the thread. At 900,000 a second the venue and its
load already kept 25 of 32 virtual cores busy, and each gateway two thirds of one, so this machine has no room for 1.5 million
however the executor's work is split.

In a burst an executor is 75 to 80% busy, and 85 to 90% with `deep-books`. About a quarter of its samples are on the prefetches of a cancel's
three cold lines: its key, the order's cell and the order. I take that for address translation in a virtual machine, but had no counters to show it.
