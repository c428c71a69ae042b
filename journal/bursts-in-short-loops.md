# A burst's cancels in short loops, and what else the executor's thread gave up

## The problem

A million cancels in 200 ms leave the executor 200 ns for each. A live venue's table of CPU time said 520, far more than the engine took in
its benchmark. So the first suspect was the node's work beside the engine: unpacking, notices, hashing, copying and page faults.

**That guess was wrong.** The 520 included the thread that has the executor's links, and every wake-up between bursts. Under `perf`, in a live
`big-burst` with 0.2% stolen, the engine's thread took about 215 ns a cancel while the ledger of shares slept, and 300 while it was awake.

| share of that thread in the first burst | |
|---|---|
| Running the entries, with their rows' hashes | 32% |
| Loading what they touch | 21% |
| Reading them; BLAKE3; copying memory; notices | 3%; 3%; 4%; 2% |
| The map of attempts that have claimed their keys | 3% |
| Loading the rows of keys that might be retries | 2%, and 4.5% in the second burst |
| The kernel | 6% |

Look-ups by gateways took another 5% of the second burst, one miss at a time, just when the executors were behind. The benchmark had hidden
the map, since every attempt there had the serial 0.

## How it was measured

A throw-away program played the benchmark's commits through the engine alone, under rules 5. Several builds took turns on one core every
50,000 entries, and always ended with the same block. Figures are CPU time in the `quick` profile, on a virtual Zen 5 with a load of 50 to 100.
The same build took from 132 to 270 ns for a cancel within an hour, and two copies of it differed by up to 3%. Runs had 3 to 11 s of traffic, and most were made once.

## What each change gained

| change | where | time over that without it |
|---|---|---|
| XXH3 of short inputs from registers, claims in pages, the two sure misses in loops of their own, and retries' rows loaded only after a duplicate | A cancel | 0.94 together. They were not timed apart; the first two had been 6% and 5% of a profile |
| Those, with no second prefetch just before an entry runs, and only the first line of a basket | A cancel | 0.83 and 0.91 |
| **`messages::burst`**: cancels are read in place, and all but three steps have a loop over the whole run | A cancel | 0.86 |
| A key's standing among its rivals is inlined | A cancel, with the ledger awake | 0.99 |
| A quote's effect, claim and place stay in registers | `sustained`'s commits | 0.96 and 0.93 |
| A side's two best levels lie beside its tree, and a take loads its last maker's cell | A seal of `peak-hour` or `sustained` | 0.94 to 0.96 |
| A deal's counterparts are loaded ahead again | The seals of `crash` | 0.85 and 0.85 |
| The pipeline has groups of 64, where it had 8. This includes the shorter hashes, and loading the dead before they are checked | Clearing a sweep in `costly` | 0.92 and 0.94 |
| The dead leave in short loops, and are sorted by one number | The same | 0.81 |
| Gateways' look-ups go through the pipeline | | Not timed |

In all, a cancel takes 0.73 of the time, and `sustained` 0.82 to 0.89. [The manual](../docs/performance.md#the-executor) has the whole executor against 0.5.0.

The prototype that had reached 0.63 of 0.5.0's time had just such a loop for cancels. It also repeated the rules, and worked only while the ledger
slept. This one calls the direct path's test of an entry and the ledger's own verdict, and a piece may hold 16 entries of other kinds. A
burst of `big-burst` has about one quote in a hundred entries, and each would otherwise have had its misses alone.

## In a live venue

`big-burst` ran three times in turn with and without all of these changes, under `perf`, on a separate and slower machine with 32 cores and up to 1% stolen.

| | without | with |
|---|---|---|
| Cancels' p99 in the bursts, ms | 683, 608, 487 | 357, 422, 409 |
| Their p50 | 335, 264, 252 | 230, 196, 267 |

The executors were still busy for 80 to 90% of the busiest 0.3 s. Rows of old keys had taken 8 to 10% of their threads there, and now take 1%. Claiming keys
took 23%, where the engine alone has 17. That was not traced. A burst's bucket may have more tables in a live venue, and each costs a miss.

One run of `peak-hour`'s first 10 s on that machine was throttled to 629,000 a second, and the executors' threads were busy for 80% of it. Running and loading
mixed pieces took 26% of them, the ledger's verdicts 4%, page faults 3%, reading keys' fates 3%, copying 2% and BLAKE3 2%. Look-ups in maps and trees, whose callers were not traced, took about 4%.

**The targets are still missed.** Over 0.5.0, a burst's cancel is at 0.73 where 0.5 was wanted, and 0.72 with the ledger awake for 0.6. `sustained` is at 0.84
for 0.6, and `peak-hour` at 0.78 for 0.5. The longest commit of `crash` is about 25 ms, as wanted, and that of `costly` about 40. Profile-guided optimisation was not tried.

## What failed

| idea | result |
|---|---|
| Splitting the general loop's cancel into passes, with no reader or loop of its own | No gain. By my count it still took about 1,000 instructions of 1,100 |
| Building each cancel's `Plain` on the stack, for the compiler to remove | It did not. Overlapping copies stalled the processor. With an iterator that stayed a call, that cost half of the gain. `Plain` is now generic over where its bytes lie |
| Pieces of 64 cancels for 128; also loading the next line of the index | Within 1% |
| Loading the next pools of a liquidation | 0.97 to 1.07 of a crash's seals |
| One unit of code generation for the engine, as a release has | 1.00 for a cancel, and 1.07 for `sustained`. So the `quick` profile did not explain the distance to the prototype |

## A second thread

[The patch](a-helper-for-bursts.patch), on b4540750, gives jobs to one helper that spins for them. It is unsafe, and only fit for timing. These are two
runs with 2.3% stolen and other builds paused. Each had one burst, which takes the engine 0.17 s, in 5 s of calm traffic.

| the helper's job | a cancel's time on the engine's thread | the helper's CPU time, s |
|---|---|---|
| BLAKE3 of the block's body, in the background | 0.97, 0.96. It was 0.98 for `sustained` | 0.32, 0.33 |
| A run's records, while the engine unlinks its orders | 1.26, 1.22 | 0.20, 0.21 |
| Unlinking them, while the engine writes the records | 1.97, 1.91 | 0.32, 0.34 |

So nothing left the thread. A run ends at each quote, and at each cancel whose order has gone, so it is a few microseconds of work. A line takes up
to 230 ns to cross between cores, and the next quote needs the same tables back.

**Shards by holder were not built.** By the profile below, what must stay in order or on one thread is about two thirds of a cancel: claiming keys, the
levels, the body, other entries and the seal. That bounds the gain at a third, before any line has crossed. On one machine a burst leaves no core for them.
To do better, keys and levels must be split too, and a quote must not need the other shards' cancels.

## The roofline

On a quiet core a cancel takes 91 ns in its commit, and 13 of its block's seals.

| | share of the 91 |
|---|---|
| Loading | 17% |
| Claiming the key, emptying the row, and the key's row with its hashes | 17% |
| The index, the order's hash, its level and its basket | 16% |
| Its record; BLAKE3; reading it; its notice | 7%; 7%; 5%; 3% |
| Other entries, cancels that find no order, fresh memory and the kernel | The rest |

By my count of the listing that is about 750 instructions. At four a cycle and 3.5 GHz they need 54 ns, and the two sure misses 12, which
do not overlap with them here. So the code is within 1.4 times of what its instructions allow. About 130 of them are the five hashes, and some 400 would do
without any check of bounds or overflow, or any test that is the same for a whole run. The ledger's verdict adds about 450, which are all rules.

A seal has no part over 7%. A take touches about a hundred lines, and a fifth of the seal is spent asking for them.

## Sweeps

A fixed budget of dead orders for each block was proposed, so that a large sweep would not halve the capacity. It was not built, since every swept
order is promised its record within 2 s, and commits already clear no more than that needs. Four million orders so take 2.3 million a second from the
executor, whatever the rule. Clearing each now takes 0.76 of the time. Only a weaker promise would buy more.

## How it is tested

A test of twins cancels most resting orders at once, with repeated orders, reused keys, keys of several buckets and quotes among them. Eight mistakes were
planted in the new loops, one at a time. The tests caught seven. The eighth forgot which attempt had claimed a key, so the twins now compare that too, and catch it.
