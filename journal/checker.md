# Checking 150 million copies from outside

## The problem

`sustained` sends 45 million copies and the soak 150 million. The promises join them in three different
ways: by key (did it run once, with the outcome that the client got), by holder and time (was it within its
share) and in block order (cancels, revocations, money). Recording must not slow the generator.

## Recording

A generator thread appends Borsh events to a buffer, and another thread writes the full ones. Joining a copy
with its replies is left to the checker. A synthetic generator, which also built the messages, took 220 to
420 ns a copy on a busy machine. The history is about 160 bytes a copy with its blocks.

## Partitioning

The plan was to partition by holder, since shares are per holder. I dropped it on paper: the busiest of the
forty makers sends over a tenth of the soak, so the largest partition grows with the run.

Each copy is written twice instead. A light record goes into a bucket for its second, and those buckets
yield one bit a copy: within its share or not. The full record goes into a bucket by its key's creation
time, along with all else that is known of that key. Buckets are sized by the history, and go to a
temporary file past 2 GB. Keys made together share a bucket, so that a bucket touches few histograms.

Blocks are replayed in order three times, on separate threads: hashes and outcomes, resting orders, money.

| synthetic history, in memory-backed files | size | time | CPU | peak memory |
|---|---|---|---|---|
| 45 million copies in 30 s | 7.1 GB | 25 s | 176 s | 6.8 GB |
| 150 million copies in 30 min | 24 GB | 111 s | 552 s | 6.7 GB |

Both ran on 32 cores at a load average of 70 to 90, so the times are for steering only. Peak memory leaves
out the temporary file. What still grows with a run is small: a bit a copy, 16 bytes a fill, a header a block
and the time series.

## Details that took thought

- **The floor test** asks about every interval that ends with a copy, at a rate that changes from copy to
  copy. A token bucket cannot do that. Walking back from the copy can, and skips ahead by the slack that it
  finds, so most copies take one step.
- **Money** is checked for each account, and not only in total. Balance less the cost of positions does not
  depend on how realised profit is rounded, so the checker needs none of the engine's formulas.

## What I guessed wrong

My first planted test of `unfair` had a perfectly fair venue, and failed. Its overload stopped before the run
did. A window that starts just before such an end must admit 90% of 2 s of capacity in a fraction of a second,
and the window before it forbids that. No venue can meet both. The contract now has two exceptions for it.

## Readings of the contract

Where its words allow more than one check:

- **"Over 200 ms" in `unfair`.** Counting whole slices alone fails a fair venue when an overload ends 15 ms into a slice:
  that slice is over capacity, two more are idle, and only 86% can have been admitted. So one stretch, measured in steps of
  10 ms, counts too. A sliding span of 100 ms was considered, and would have excused a lull of 130 ms after a mild overload.
- **`stalled` after a lost quorum.** A quorum is four replicas that are caught up, and the facts say only when processes
  were started. So primaries that end an outage by restarting get 750 ms. Those that were only paused or cut off get none.
- **A cancel-all and an order with a larger key.** The engine removes all that rests. The contract asks only for orders that
  had been answered, so the checker compares the clients' times, and a released venue's history is judged fairly.
- **Reopening** goes by block times. A message ran somewhere between two of them, and each rule takes the end that cannot
  wrong the venue. On its first sweep of the simulator it found two faults: takes held from before a power cut matched in the
  cold start's first block, and an outage raised the measured round trip enough not to count as one.
