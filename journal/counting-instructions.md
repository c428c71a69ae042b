# Counting the engine's instructions

## The problem

Everyone had taken the engine to be bound by cache misses. Then a venue with 4,000 orders ran no faster than one
with 450,000: 470 and 472 ns a message. The machine has no performance counters, and two copies of one binary run
at once differed by a fifth, so I counted with Valgrind. A message of the mix took about 3,700 instructions, a
third of them in finding a row from its slot, and a tenth in Borsh's derived encoders.

## What was tried

Times are from `cargo bench -p tidewater-engine`, with the versions run side by side.

| change | result |
|---|---|
| Pages are plain arrays, and shared ones are kept aside; orders and cancels encoded by hand; a key index of 7 bytes a key that never splits, where it was 15 to 29 (70cc251) | A quote 560 to 700, then 465 to 500 ns; a cancel about 235, then 195. The copy that drew a slow core was no faster than before |
| `hashbrown` tables for that index | A cancel 240, then 275 ns. They cannot be prefetched, and a write that misses holds up the ones behind it |
| Prefetching past the second-level cache | 669 and 676 ns: nothing |
| Each stage of prefetching in a loop of its own, of 8 or 16, so that address translations overlap | A cancel 189 to 211 ns before, and 177 to 269 after: nothing |
| Whole-program optimisation; the same for `x86-64-v3` | Nothing that I could see; perhaps 5%. A release must run on any x86-64 |

A quote still takes about 2,900 instructions and a cancel 1,400, with no line above 7% and 14% of them.

[real-traffic.md](real-traffic.md) has what came after.

## One thread or two

Decoding, notices and the network are a fifth of the executor's thread. I did not move them to a second one. In
`sustained` the cluster already kept 25 of the 32 virtual cores busy, and at that load the same work took about 1.7
times as long as alone, so the whole machine's work is the limit as much as this thread is.
