# Three eased checks, two blunt ambushes and one wrong witness

**Problem.** Three easings from [the review](loosened-checks.md) still stood, and [the last check](last-check.md) left two failures of the simulator untraced.

## An old relay after `finalize`

The story is back and the venue is [fixed](live-upgrade.md#relays).

## `slow_failover` and `stalled`

| the checker and the manual allowed | now |
|---|---|
| 1% of the next second's keys could be slow | None may |
| A region that was lost during any other fault was not judged | It is, if a quorum is left |
| A restart's gap began once four replicas voted and one had replayed its log | It begins once four vote |

The bound of 1 s on a whole start stays, since it can only shorten what is allowed.

In the simulator every outcome already came within 250 ms of a region's loss, so no test there is expected to fail. Real processes
[missed even the p99](lost-region.md), so `region-loss` and `region-loss-burst` will fail more often. They were not run again.

A cold start misses `stalled` whenever its replay outlasts the election by 250 ms. `known_issue_a_cold_start_whose_replay_is_slow_*` shows that, and its twin with
a quick replay passes. The venue is unchanged, and none of these was built:

| option | by reckoning |
|---|---|
| Vote only after the replay | The check would pass, and the first block would come later. Rejected |
| Snapshots often enough to keep a replay under 200 ms | One a second or more at 80,000 messages a second. It needs snapshots of only what changed, and is the one to build |
| Serve cancels during the replay | Their outcomes need the state |

## Seed 221 and the store

Seeds that judge service again keep the store's outages while old keys are retried. All 140 such seeds with a store below 4000 pass, 221 among them.
The report of 221 was a retry that got `unavailable` after 1.7 s. That would take four or five of the simulator's outages in a row, which is rare.
`an_old_key_gets_its_outcome_*` holds the store down. It broke `wrongly_throttled` until [disks kept recent fates](bugs/admission/retry-needed-the-store.md).
The reply is true, but the contract names no such excuse. So a random seed may fail this way again, and must not be eased.

| option | by reckoning |
|---|---|
| Keep every fate on the disks | It alone keeps the promise, but disks would not stay flat |
| Keep the last minute's, with their blocks | It covers all that an SDK asks, for a seventh more disk. `History::release` now lets fates go as soon as their span is confirmed. Not built |
| Wait for the store | The contract also forbids silence |

## Two ambushes

| planted bug | seeds of 48 that caught it | why so few | change | now |
|---|---|---|---|---|
| `VoteBeforeSync` | 5 | Only one seed in four slowed the primaries alone. In the rest, slow workers hold commits back | A second power cut follows the first, after only the primaries' disks have hung | 22 |
| `StartOnOldPromises` | 7 | One replica must promise before it has caught up. In the five misses that were read it had caught up already, since a snapshot stands in for the batches that it lacks | Three seeds in four take a snapshot only every 20 s | 28 |

With no bug planted, 100 seeds of each pass.

## Seed 703115

The venue was right. Shard 0 committed no batch from 10.57 to 11.67 s. Its fourth worker ran for 3 ms in the middle, long enough for an anchor to open its empty
lanes, and the witness took any change of the cut for a batch. It now demands a batch, which is what it always claimed to do.

The first guess was that the venue had missed the worker's return, since some cancels got outcomes just then. The anchors show none of shard 0's.

## What is left, in order

1. Snapshots of what changed, for the cold start. Its rush of logins is untouched too.
2. The last minute's fates on the disks.
3. [The upgrade's pause](live-upgrade.md#what-is-left). `Engine::derive_with` rebuilds accounts, positions and grants at the switch. The release that is upgraded *to* runs that code, so
   the next one can still fix it.
4. On a starved machine the audit saw six terms in 2.6 s, four of them handovers to a replica that seemed better placed. An urgent handover has no wait (`Election::better_placed`). The simulator
   shows it when every worker stalls for 60 to 160 ms about once in 0.7 s: 9 to 18 terms in 5 s, and at most one without urgent handovers. It does no harm. The
   longest gap in eight seeds was 174 ms against 168, and p99 was 102 to 130 ms against 102 to 116. So the rule stays, for the worker that is really dead.

## Service checks that were looser than the contract

| check | now |
|---|---|
| Any simulated node could halt as superseded | Only a worker that had two processes, or whose shard the operator dropped |
| Any limp of a gateway excused its clients | Only one that keeps it trailing, or that pauses it again and again |
| No seed that judges service had random refusals | Sixteen calm or mild seeds do, and 1% of their keys may be late. One key in 16,000 is. On slow links, with half of all attempts refused, up to 13% are late and 1% fail. That known issue is bounded at 25% and 2.5% |
| A cold start's replay was tried at 5 and 2,000 µs an entry | It must pass up to 500. At 1,000 and 2,000 the gap is bounded by the replay's length. The story of a whole restart still books its frozen executors as a fault |
| A cancel that was held, and then `unavailable`, was not timed | It is timed like a throttle |
| A retry was billed its key's whole cost again | It costs its list price |
| A reopening could be 2.25 s too long | 0.75 s, unless the fault struck workers. No block shows when those are back |
| A test waited 3 s for a lower capacity | The ledger's own test allows 300 ms |
| A stall of 500 ms could lose all its time | 81% must be admitted, and 90% is a known issue. Saving up more would break the bound of 110% after a real silence |
