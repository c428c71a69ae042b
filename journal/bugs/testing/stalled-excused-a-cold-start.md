# `stalled` gave a cold start time that the contract does not

**Found by** an independent comparison of the checks with the contract, by a model that had written neither.

**How it showed.** A restart of everything could make no block for 1 s, or eight round trips, and pass. The simulator's story
also booked a replay of up to 600 ms as part of the fault, which excused lateness for as much longer too.

**Cause.** The checker counted from when four replicas *said* that they had caught up. They say so only after their first election,
and the contract is to be checked from outside.

**Fix.** The gap counts from when the processes have been started, and the checker asks no node. `bench` no longer polls for that word.
The story's fault ends when its last primary, worker and gateway runs, and the replay is the venue's own time. The report lists each stall.
The audit, which left cold starts out, prints them as `stalled_start`. That is expected to fail, and its `cold_start` is the bound. It still judges no other return of a quorum.

**What that shows.** Three kinds of start break `stalled`, and nothing else. They stay open:

| start | why | test, whose name follows `known_issue_a_cold_start_` | its bound |
|---|---|---|---|
| By six replicas | They wait 0.5 s for the seventh, whose disk may show two of theirs to be old | `by_six` | 1 s |
| Between continents | It needs [seven round trips in turn](../ordering/restart-had-750-ms-more.md) at best, and four are allowed | `between_continents` | Eight round trips |
| With a long replay | An outcome needs the state. [The options](../../checks-put-back.md) are unchanged | `on_slow_machines` | The replay, and 250 ms |

On real processes `fault-kill-all` stalled for 672 and 819 ms, and `fault-no-quorum` for 386. `scripts/workloads` bounds both.

The first two would be quicker only by giving up what keeps a cold start from [forking](../../cold-start-forks.md).

Random seeds draw the same story. Its old allowance is now the bound of the known issue: a stall that begins with such a restart and ends within it is
counted in the report, and fails no seed. Any other stall does.

**Cost.** None.

**Tests.** Those three, which passed as promises before, and `the_longest_gap_depends_on_the_topology_and_on_what_failed`.
