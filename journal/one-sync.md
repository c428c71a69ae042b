# One sync in a cancel's way

## Problem

A cancel waited for two syncs in a row: its batch's at a worker, and then the vote's at a primary. Timestamps on
single cancels put the slowest 2% at 9 to 12 ms in those two, against 4.5 at the median
([the-tail-in-the-burst.md](the-tail-in-the-burst.md)). Naming a batch before the leader's own sync had gained nothing,
because the voters beside the leader still waited for theirs.

## Options

| option | verdict |
|---|---|
| Log the anchor at once, and vote when the worker's receipt comes | Not built. After a restart the log cannot say which anchors were voted for. A primary that assumes all can commit batches that nobody has, and one that assumes none has forgotten votes. It would have to wait for its workers, so two dead workers could block a cold start |
| Workers log the anchor beside its batches | Not built. The same doubt, spread over every shard |
| The primary logs unsynced cancel batches with its vote (7bf1063) | Chosen. A vote still means "it is on this replica's disks", so no rule of recovery changes |

I had put this off twice, because I only saw the first option. The third costs a second write of the quiet cancels, about
a kilobyte a vote, and a message from each worker to its primary at most once a turn. The primary now sees some bodies, but
its vertices do not grow.

The trap was the search for [lost batches](recovery.md#anchors-whose-batches-are-lost). If it asked whether the lane is whole up to
the anchor, a good replica would find a gap after a power cut, below a batch that it had logged, and take back a vote. It asks only
about the batches that the anchor adds.

## Numbers

Quiet cancels in the bursts of `signal-burst`, p99 in ms, in turn with 9558089 on two 32-core virtual machines.

| host | before | after |
|---|---|---|
| A fast one, 0.7 cores a replica | 29.3, 29.9, 29.3 | 27.9, 27.6, 28.3 |
| A slow one | 52.1, 43.0, 48.8, 37.6, 49.0 | 43.5, 39.3, 36.8, 35.9, 38.3 |
| Seconds for which that host withheld cores, in those runs and the one after each | 37, 8, 38, 1, 12 | 13, 21, 2, 2, 3 |

The slow host happened to be harder on the old code, so its gap overstates the gain. Its two calmest runs differ by 1.7 ms, as on the
fast host. The makers' heavy lanes still take two syncs, and did not change on the fast host: 30.0 to 31.1 in all six runs.

## Tried with it

On the fast host.

| option | quiet p99 | makers' p99 | cores a replica | |
|---|---|---|---|---|
| As chosen, pace 2 ms | 27.7, 28.6 | 30.4, 31.7 | 0.8, 0.9 | |
| Workers sync every second pace, since quiet cancels no longer wait for them | 28.9 | 32.8 | 0.7 | They do wait: votes go in order, and an anchor also names orders |
| Pace 1.4 ms | 27.1, 26.9 | 30.0, 29.3 | 1.2, 1.1 | |
| Pace 1 ms | 26.9, 26.1 | 30.6, 34.9 | 1.5, 1.4 | Under 2 ms for 70% more CPU, which a slow host does not have |

The farthest region's floor is 20 ms, and its senders are the p99.

## On separate machines, in full

Workers show small cancel batches to their primary, so that a cancel waits for one sync and not two. `9558089` is from before that.
These are runs of `signal-burst`, taken in turn on 154 machines: seven primaries of four cores, and 56 workers, 45 gateways and
45 load machines of one. The load machines have no added delay to any region. The first two columns share one set of machines, and the last two another.

| | `9558089` | `c9016ee` | `9558089` | `5d20df5` |
|---|---|---|---|---|
| Runs | 6 | 6 | 2 | 5 |
| Quiet cancels in the bursts, p50 | 51 to 54 | 47 to 50 | 51, 52 | 47 to 51 |
| p99 | 70 to 90 | 70 to 83 | 71, 82 | 66 to 80 |
| Makers' cancels in the bursts, p50 | 56 to 60 | 58 to 75 | 56, 60 | 57 to 64 |
| p99 | 88 to 106 | 93 to 111, and 172 and 179 | 77, 126 | 84 to 101 |
| Quiet cancels over the whole run, p50 | 48 to 49 | 43 to 44 | 48, 50 | 43 to 44 |
| The median worker's machine, % busy | 41 to 46 | 45 to 49 | 45, 47 | 46 to 51 |
| The median primary's thread, % busy | 8 to 10 | 11 to 13 | 9, 9 | 11 to 12 |
| Promises broken | None | None | None | `late`, for one order outside the bursts |

A worker sends 7% more TCP segments, and a primary's machine receives 24% more. Quiet cancels gain about 5 ms at the median, and
makers lose a few in a burst. `5d20df5` also has a floor under the pacing of heavy cancels, and no run of it had the makers' long tail.
