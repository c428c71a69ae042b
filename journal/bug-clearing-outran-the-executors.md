# Clearing four million dead orders took longer than the time allowed for it, and everyone's cancels waited

**Found by** `workloads/costly.toml`, in which forty holders each cancel 100,000 orders at once. Quiet cancels waited
about 1.5 s, and `late` and `stalled` broke.

**Cause.** Each seal clears as many dead orders as keeps every sweep in time. That was 1.5 s, and the work took 2.5 s, so
the executors fell behind. Blocks then grew longer, and each one's slice with them. Two fifths of the work was the walk
of each order list, one cache miss after another. Most of the rest was finding each order, and then its sweep, again.

**Fix.** A long list is loaded in 32 runs at once, from its skip pointers. A sweep removes its own dead without looking
them up. Under rules 3 a sweep has 1.75 s, the most that keeps the promised 2 s when its last block takes 250 ms.
`cargo bench -p tidewater-engine -- many-sweeps` went from about 550 to 230 ns of processor time for an order (one run
each, in the dev profile on a busy machine).

**Cost.** The last `Removed` records of a sweep of millions come 250 ms later.

**What is left.** On an idle machine `costly` went from 287,226 `late` to 76,551, and still exits 1. With 500 takes that
cross whole books, the benchmark's one seal takes seconds. Loading those rows ahead gained nothing that showed on a busy
machine, and was not kept.

The contract bounds the time and not the number, so no limit for a block can hold: enough dead orders
still outrun any machine. And two things still clear the dead at once, since they would otherwise have to read them again
and again: a sweep that overlaps another, and an order that passes them on the book. Each has a `known_issue_` test in
`tests/engine/sweeps.rs`.

**Test.** `a_large_sweep_is_spread_evenly_over_all_the_time_that_is_safe`. The time for an order is a figure of the
benchmark, and no test asserts it.
