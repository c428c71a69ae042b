# A leaner cancel

## The problem

In the burst an executor's thread spent 550 to 600 ns on a cancel, 41% of it in `Engine::apply`. In the engine's own bench,
nearly a third of a cancel's samples were on two prefetch instructions: that of the order's index cell, and that of its row.
I took those for misses of the TLB, which a prefetch must wait for. The machine has no counters to confirm it.

## How it was measured

The machine had a load of 50 to 85, and two runs of one binary differed by a third. So the builds of
`cargo bench -p tidewater-engine -- burst` that were compared ran at once, pinned to one core, which also keeps their caches
cold. Figures are ratios of `perf` samples of user time, with the range over four cores. The load generator's own samples, which
no step changed, were within 6%.

| step | cancels, to the build before the first step | all other work of the engine, likewise |
|---|---|---|
| Each prefetch stage takes eight messages in a row, instead of one | 0.83 to 0.96 | 0.91 to 0.99 |
| And a cancel uses the slot and hash that its prefetch found | 0.79 to 0.91 | 0.93 to 1.02 |
| And it writes its key's row once, and looks its order and level up once | 0.77 to 0.83 | 0.93 to 0.99 |
| And sixteen actions are encoded before any is hashed, which halves the fingerprints' own time | 0.74 to 0.78 | 0.97 to 0.99 |
| And an order uses the stake and the level that its prefetch found | 0.74 to 0.79 | 0.94 to 0.95 |

## What failed, or was left

- Groups of 16 were no better than 8: 0.99 to 1.04 for cancels, and 1.03 for the rest.
- A quarter of a cancel is still those two misses. Only a table whose rows lie where their hash says would remove one, and
  slots would then no longer be stable.
- Leaving a cancelled order in the index until its row is reclaimed would save about 8% of a cancel's samples, and add a miss to
  the next quote. It was not built.
