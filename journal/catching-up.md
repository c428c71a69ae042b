# How long a restart takes

## The problem

A restarted replica should serve again within 10 s at normal load, and within 60 s in a peak hour. The second had never been tried, and four other
workloads of restarts failed now and then for unknown causes. All runs here are of release builds, with the whole venue on 32 cores.

## At peak load

`peak-hour-restart.toml` offers 800,000 messages a second, and the venue admits what its executors can run.

| messages a second, in thousands | the others' executors are busy | the replay runs at | snapshot, MB | votes after | serves after |
|---|---|---|---|---|---|
| 300 | 70% | 520 | 138 | 1.6 s | 30 s |
| 320, with `TIDEWATER_THREADS=3` | 70% | 540 | 285 | 5.3 s | 31 s |
| 550, a later build on another host | 85% | 740 | 259 | 7.7 s | 59.4 s |

Each run was stopped before its checker ended, so none has a verdict, and cancels' latency afterwards is not known.

**The replaying executor's one thread binds.** It is 100% busy, has up to 190 MB of batches in hand, and never changes its source. It does the same work as the
others, so it gains only what they have to spare. From *b* seconds behind, at *r* times their rate, it needs *b* / (*r* − 1) seconds. The last run began 17 s
behind, plus the load. A snapshot is taken every 20 s and takes about 10 s to write, so *b* can be near 40, and **60 s is then missed**. Asking for
three threads changed nothing, and the helpers together used under 15% of a core.

None of these was built. They are in the order that I would try them.

| option | by reckoning |
|---|---|
| Lower the capacity while a replica in reach is catching up | The only one that bounds the time. But one slow replica could then throttle a venue of six sound ones, so it needs a limit |
| Load a snapshot faster | Each second saves four. Twice the bytes took three to five times as long, for a cause that I did not find. `memory::prepare_for` stops at 896 MB |
| Jump to a peer's newest snapshot | That is 10 s old already, and must be fetched and loaded. It helps only when one's own is the oldest |
| Take no snapshot during the replay | A few percent, for a quarter of the time |

## At normal load

| workload | runs that exit 0 | result |
|---|---|---|
| `catch-up` | 2 of 2 | Ready 0.9 to 2.4 s after the start. No second's cancel p99 then passed 34 ms, where 29 is usual |
| `fault-four-left` | 2 of 2 | The first block came 0.28 to 0.43 s after the start |
| `region-loss-burst` | 2 of 3 | The worst p99 was 281, 216 and 241 ms, with 3, 16 and 13% stolen. Each time it was of the frozen region's orders |
| `fault-kill-all` | 1 of 3 | The first block came after 0.7 and 0.8 s with 0.2% stolen, 0.8 and 1.5 s with 2%, and 1.2 and 1.5 s with 23% |

Nothing was changed for these, so the earlier failures of the first two, one run in two, may come again.

- **Four left.** Until the fourth replica has caught up no batch is certified, so blocks last their full 200 ms. A second's backlog then runs before the
  next seal, and `stalled` leaves it about 25 ms. That would explain the 258 ms seen once. Eight restarts did not repeat it.
- **A region lost in a burst.** With that fault alone and 0.1% stolen, the p99s were 163 and 182 ms. The takeover took 65 ms, and the cancels of senders elsewhere
  waited as long as the region's own. So the wait is mostly for the burst's backlog, and not for parked copies, as [I had guessed](lost-region.md).
- **A cold start.** All primaries that have disks vote by 0.3 to 0.45 s. The rest is the best executor's load and replay, whose profile is flat: no function
  has over 5%. Its snapshot is up to 3 s old, or 6 s with two replicas wiped. Clients are all back only 2 to 5 s later, since each connection needs a handshake
  and each sender a signature. Workers and gateways touch their reserves of memory in the middle of that, on seven cores for 0.8 s.

## Where a cold start's time goes

These are from the nodes' logs in one run each, in ms from the start of the processes. `stalled` allows 250.

| | all seven were killed | four were killed |
|---|---|---|
| The last primary has read its log and is linked | 112 | 150 |
| A candidate stands | 121 | 207 |
| It leads | 172 | 280 |
| Four have caught up | 214 | 314 |
| An executor has replayed its log | About 500 | The three that ran had nothing to replay |
| The first block reaches a client | 650 | 335 |

From the last link to the block, the protocol takes five round trips, one after another: to be heard, to promise, to repeat the promise, and two commits. With syncs that is
about 185 ms, and a vote's safety rests on all but the last. That leaves 65 ms for the slowest of seven processes to start, which took 50 to 150. So neither case can be
mended by tuning, and with all seven killed the snapshot's load and the replay come on top.

One wait was needless. Replicas that ran on dialled those that had died only every 100 to 200 ms. While the host refuses the connection, they now dial every 10 to 20 ms.
The second column has that change. The one earlier run that I can compare it with took 386 ms.

## What shows that the venue stays open

| claim | holds | in the simulator | on real processes |
|---|---|---|---|
| Orders flow within 250 ms of a region's loss | Barely, in a burst | `clients_leave_a_region_*` | `region-loss.toml`, `region-loss-burst.toml` |
| One of the last four may restart | Yes | `the_four_that_are_left_restart_*`, and the model check | `fault-four-left.toml`, `tests/operations/four_left.rs` |
| A slow gateway costs others under 10% | Yes | `a_gateway_that_limps_*` | `slow-gateway.toml` |
| An upgrade stops no block for 250 ms | [At 60,000 accounts](live-upgrade.md#what-is-left) | `an_upgrade_goes_forward_back_*` | `scripts/time-upgrade`, `tests/operations/upgrading.rs` |
| Workers are added and removed in place | Yes | `a_change_of_the_number_of_workers_*` | `tests/operations/shards.rs`, which times nothing |
| A replica catches up in time | Not always at peak load | Restarts, but not their CPU time | `catch-up.toml`, `peak-hour-restart.toml` |
| An operator can tell when a step is safe | Yes | Not drawn | `a_node_may_be_stopped_*`, `an_outage_pages_within_ten_seconds_*`, `deploy/alerts.test.yml` |
