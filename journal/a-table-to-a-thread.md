# Several threads for the engine, with no change of rules

## The problem

The executor had to run `sustained`'s mix at 2.5 million a second on one thread and 6 on eight, and an entry of `peak-hour` in well
under 1,250 ns. **Both rates are missed: it runs 2.0 million on one thread, and 2.5 on two or three**, which cost
more CPU. An entry of `peak-hour` takes 900 ns.

## The options

| option | verdict |
|---|---|
| Shards by holder | A prototype with fewer features gave 5.4 times on eight threads. It changes ten rules, and splits every table, while stops and isolated margin were being added to them. Not built |
| Run what commutes in parallel, and the rest in order | One entry in a dozen is a take, or misses or overtakes its order. Runs would be too short |
| **Decide in order on one thread, and give each derived table to another** | Built. No rule changes, no holder or market is tied to one thread, and the borrow checker proves the split |

I expected the ordered part to be 45 ns of 280. It is about 100 of 340, and a seal, which stays on one thread, is 50 more. I had
counted instructions, and not the misses that remain in that part. Anybody who needs more than 1.5 times must build the shards.

## The machine

A virtual AMD EPYC. A line took 230 ns to go from one core to most others, and 55 to a few. To wake a thread cost the waker 11 to 17 µs,
and took 28 to 57. A prefetched miss cost 6 ns in a tight loop, and 24 where other work lay between the prefetches.

## What each step gained

A throw-away program played the benchmark's commits through several engines in turn, with no executor, and compared every header.
Figures are ns an entry. The host's speed drifts, so compare only along a row.

| | before | one thread | two | three | five |
|---|---|---|---|---|---|
| `sustained` | 271, 360 | 280, 338 | 210, 278 | 202, 263 | 202, 263 |
| Its CPU | | | 364, 503 | 479, 673 | 726, 1,070 |
| `peak-hour` | 566, 897 | 469, 704 | 435, 613 | 413, 591 | 439, 583 |
| A cancel of `big-burst` | 146, 185 | 140, 197 | 117, 160 | 118, 160 | 115, 162 |
| `crash` | 792 | 815 | | | |

In the second run of each pair helpers spun for 150 µs between jobs, and in the first for 25. The longer wait only cost CPU.

| step, on one thread | gain |
|---|---|
| The split as first written | `sustained` took 1.5 times as long |
| Parts of an account's margin in a small array, for a hash map of amounts; one word by account for an unrestricted grant | 1.2 times as long |
| Prefetches in tight passes; positions with their stakes; two orders inside a stake; records copied from the entry's bytes | About as long as before. Not timed apart |
| Funding's sample reads a level's sum, unless some order has ended | `peak-hour`'s longest seal fell from 56-71 ms to 4-10 |
| The fronts of books loaded ahead of their takes; one table of pages for loading and reading | 4% of `peak-hour`, and none of `sustained` |
| Pieces of 64 entries for 128 | 6 to 15% of a cancel |
| The sizes that deleveraging needs are set 128 at a time | Not told apart from noise |

## The whole executor

`cargo bench -p tidewater-executor` on an idle virtual machine, three runs in turn, in ns an entry of the engine's thread. The host was
busy in the third. Each row that shows a state hash ended on one, before and on any number of threads.

| | before | one thread | two | three |
|---|---|---|---|---|
| `sustained` | 463, 500, 494 | 494, 510, 610 | 405, 385, 592 | 429, 380, 399 |
| Its helpers' CPU | | | 273, 263, 367 | 545, 483, 499 |
| `peak-hour`'s first 10 s | 848, 993, 1,281 | 897, 886, 1,265 | 830, 744, 904 | 854, 738, 1,071 |
| Its longest commit, ms | 52, 56, 56 | 9, 10, 16 | 13, 14, 14 | 12, 11, 15 |
| Good-till-cancelled | 676, 627, 1,117 | 734, 692, 1,019 | | 551, 609, 940 |
| One market | 418, 450, 726 | 432, 437, 521 | | 366, 422, 848 |
| One holder | 431, 538, 907 | 571, 493, 540 | | 584, 509, 688 |
| A cancel of `big-burst` | 260, 285, 458 | **348, 407, 508** | | 241, 257, 280 |

**So on one thread a burst's cancel costs 11 to 43% more than before**, although the engine alone shows no loss. I did not find why. Six runs
of the whole venue, on one thread and on two, were cut off after 50 s, so the default of one for a local cluster of 32 cores is a guess.

## What failed

- **Rayon's pool.** Its threads slept between a commit's jobs. Waking them took 45 ns an entry of the engine's thread, and they came too late
  to vet. Our own pool needs one `unsafe` line, in `loan.rs`.
- **Leaving helpers to the kernel.** On an idle machine, crews of three and five kept waiting for cores, most likely because a thread is woken
  on its waker's. Each helper now keeps to cores that the others do not use.
- **Helpers on a crowded machine.** With a load of 50 on 32 cores, six threads took 1.2 to 1.5 times as long as one. So helpers come only while the engine is
  behind, and leave for half a second if they wait for a core a fifth of the time.
- Looking a cancel's order up while vetting. The ordered part must load that line anyway.
- Real loads in place of the prefetches were no faster. One unit of code generation gained 7% of `peak-hour` and nothing elsewhere, and was left out.

Three bugs made other blocks than the full rules. A replace that changed sides was blocked by its own old order. A cancel that took the
slower branch put the records after it one order out. And a cancel left a good-till-date order's expiry behind, which reached the main branch:
half of the simulator's seeds failed at once. The test of twins missed the second, and now sends long runs of plain entries.

## What is left, in order

1. That loss in a burst has since been [made up](the-executors-thread.md).
2. The seal is a third of `peak-hour`, at 3 to 4 µs a take, and no thread helps with it. `crash`'s longest takes 33 ms.
3. Only plain entries are shared. A label, a deadline, a mass quote or a signatory ends a wave. So, for one entry, do limits on a grant, a chosen
   leverage, and a replace of an order from the same commit. Such traffic runs on one thread.
4. Vet the next pieces while the first are decided: up to 20 ns.
5. Keys and orders' rows by sender, which would split the ordered part. Shares and priorities must still be given in order.
