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

**A second pass.** That took `costly` from 287,226 `late` to 76,551. A profile then showed its executors 77% busy before
the sweeps began, on a crowded machine. A quarter of that was the orders of cancel-manys, each looked up with no load
ahead, at about 1 µs. A third of clearing was each order's cell in the index. Now cancel-manys and mass quotes load
ahead, and a cleared order's cell stays until its slot is needed again. That moves one cache miss to a later order.
[Takes and second sweeps](sweeps-cleared-at-once.md) no longer clear the dead at once.

`costly` still exited 1 in three runs with these fixes, with 44,000 to 114,000 `late`, at load averages of 75 to 110. Its
executors were about 70% busy there before any sweep, and clearing added about half as much again. It has not been run on
an idle machine since.

The contract bounds the time and not the number, so no limit for a block can hold: enough dead orders
still outrun any machine.

**Test.** `a_large_sweep_is_spread_evenly_over_all_the_time_that_is_safe`. The time for an order is a figure of the
benchmark, and no test asserts it.
