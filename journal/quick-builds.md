# A build for experiments, and a smaller binary

**The problem.** A release build took 4 min 23 s and 48 CPU-minutes on 32 cores. Half of that was on one core: the engine has one unit of
code generation, and the binary is then optimised as a whole. So each try of a change cost minutes, and several at once left no room to time anything.

**Options.** All inherit the release's profile, with incremental builds and 256 units for the engine. Speed is the executor's CPU time over
0.5.0's release build, from `scripts/time-executor.py`, in two runs of 6 s each.

| | a whole build | after a change to the engine | `sustained` | `peak-hour` | `big-burst` |
|---|---|---|---|---|---|
| `lto = "off"` | 109 s, 28 CPU-minutes | 14 s, 40 CPU-seconds, for one constant | 1.07, 1.31 | 1.44, 1.39 | 1.59, 1.44 |
| `lto = false`, which still inlines among a crate's own units | 39 CPU-minutes | 340 CPU-seconds, with the engine's `books` and `store` all touched | 1.02, 0.86 | 1.07, 1.06 | 1.01, 0.99 |

The second row was timed under a load of 100, so its wall times say nothing.

**Chosen: the second.** The first was the first guess, and is too far from the release to judge a change by: the engine's hot loops are small
functions from many modules, which then stay calls. Thin LTO across crates was not tried, since the second is near enough.

**The binary** was 390 MB, of which 309 were line tables and their names. The release now has none, and keeps its symbols. A panic still names
its file and line, and a backtrace its functions, but not those that were inlined. The quick profile keeps the tables, for profilers.

**Timing against the release.** The frozen copy of 0.5.0's engine lacks the lean path, so ratios to it would flatter. `scripts/time-executor.py`
builds the release's own executor from the git history instead, with only the benchmark's timing laid over it. The two processes take turns every
100,000 entries. The same code took from 205 to 366 ns an entry in `sustained` within half an hour, so only such ratios mean anything on a shared host.
