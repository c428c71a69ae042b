# What an entry costs the executor

## The problem

`sustained` had fallen from about 1.2 million a second to 0.67, and in the burst the executor's thread was 90% busy.
The engine's own benchmark left out decoding, notices, the archive, commits of real sizes and cold caches, so
`cargo bench -p tidewater-executor` now plays a workload's batches through a whole executor.

## Why `sustained` fell

`perf` on all cores of an idle machine, with 0c6eb0f and f5e996f in turn, three runs of 14 s each. Gateways, workers
and generators took about the same processor time in both. 0c6eb0f itself executed 0.76, 1.14 and 1.15 million a second.

The newer executors spent 19% of their time in trees and look-ups that nothing prefetched. Overload throttles quotes and admits
cancels, so many cancels find no order, and each of those had come to search two trees for the sender's accounts and agents. The
archive's compression took another 0.8 cores.

## The roofline

By count, a cancel touches three cold cache lines and a quote about eleven, so the mix has seven an entry. At the 8 to 13 ns of
a prefetched line ([engine-layout.md](engine-layout.md)) that is 55 to 90 ns. Decoding, fingerprints, the body's hash and copies
were 40 ns in the profile. The rest is instructions: no line of `Engine::apply` had over 5% of the samples.

## What each change gained

The machine was shared, and one binary took from 400 to 1,200 ns an entry. So a gain is the fall in a function's own share of
the thread's samples, before and after. The state hashes were the same.

| change | where | share before | after |
|---|---|---|---|
| A bit for each sender says whether it owns anything; an order finds early cancels by hash | B-trees, `sustained` | 3.8% | under 0.3% |
| A level's rows are prefetched and their priorities copied before it is sorted, and only those that move are written | Sorting, `sustained` | 7.7% | 3.1% |
| A bound on free margin outlasts price changes of up to 3% (`margin_cache.rs`) | Appraisals, `sustained`; `signal-burst`'s bursts | 2.1%; 3.3% | under 0.3% in both |
| An order's own row says whether it has a note, where its level did | Notes, in bursts | 1.8% | 0.4% |
| A fill leaves a heap alone if its rank there is the same | Heaps, `sustained` | 3.3% | 2.2% |

Not measured alone: a bucket's key index grows 16 times and not 4, a look-up in an empty table reads nothing, idle rows are
evicted sixteen orders at a time, and a snapshot's rows are indexed 32 at a time.

## Where it stands

On an idle machine, with four cores: 2.10, 2.13 and 2.21 million a second over 14 s of `sustained`. In one run of `signal-burst` an
entry took 259 ns in the bursts and 930 between them, and the p99 from commit to notice in a burst was 3.4 ms.

In one run of the whole venue on `many-accounts`, the makers' p99 was 110 ms, twice `signal-burst`'s, so stale margins were not the only
cause. A killed replica was ready 5.0 s after it started, of which 3.4 came after its primary had caught up, and a wiped one after 6.0.
Blocks once paused for 269 ms, for no known reason.

## What was left

These are estimates from the profile. None was built.

- Order lists without links between rows would save 4% of the mix, and nothing of a cancel.
- Rows that lie where their hash says would save a cancel one miss, and cost it half of one in probes.
- A second thread for decoding and hashing would take 11% off the burst, and add two hand-overs to each commit.
- Five million a second needs a hot path that works on the batch's bytes, with no order lists or tombstones.
