# The simulator, and what it found

## Shape

Every role is a state machine, so one event loop can run them all. Links are modelled as TCP gives them:
ordered, losing messages only in a reset, each end learning of it in its own time. A cut holds packets back.
Dropping single messages would have tested a network that the venue never sees.

The fault model limits bad disks by which replicas have caught up, which no schedule can know beforehand. So
faults are drawn as the run goes, and a kill that would leave the model is skipped.

A seed took 0.27 core-seconds in a release build on a busy machine, with a flat profile: no function had over
7%. Seeds that judge service need over 4 s of simulated time, because faults excuse a second either side, so I
cut them from 16% of seeds to 10%. The tests' 300 seeds now take 15 s on four cores.

## Bugs in the venue

| seed, as numbered then | bug |
|---|---|
| 15 of the first 300 | A cold start deadlocked. Some replicas lacked batches that the others had pruned, and could move their own base only on the word of caught-up peers. There were none |
| 2116 | The same, when the laggards had no newer snapshot and no block could be sealed to take one |
| 3849, 6526 | Damage left a log with a commit index and no anchors. The primary panicked at every start |
| 2559 | An executor waited for ever for a pruned batch, because reading ahead in other lanes counted as progress |
| 1752 | A leader whose worker heard no peers kept leading, had no marks, and sealed blocks early: `late` |
| 2054 | The leader's worker froze. The new leader waited out its patience again, and the gap was 261 ms |

All six are fixed. Three findings were not, at first ([the first two since are](#one-mild-fault)):

- **Faults on `global`.** 38 of about 120 seeds with one fault there broke `late` or `wrongly_throttled`, mostly
  just after the excused second. Tripling the seal's patience still failed 28 of those 38. Blocks of at least
  88 ms on top of that failed 9 of 38 fresh draws, which is no clear gain. I took both out again, and such seeds
  still fail, though fewer since other changes to the gateway.
- **Seed 8353** cuts off a worker at a pace of 10 ms, and leaves a gap of 274 ms. I have not traced it.
- **A login can fail for good at a replica that is behind.** Seed 1729 logged in a sender that had just been
  registered, through a cut-off executor, and was told that the key is unknown. No promise covers it, and the
  simulated clients log in again.

Three early failures were the simulator's own: a lag that went on delivering late after its end, a replica
destroyed before the venue had ever started, and probes that superseded each other.

## Planted bugs

The first version had random storms and one ambush: keep three replicas in the dark, make the one in the
overlap forget, and take the other three away. Failures in 300 seeds are below. Ten seeds then deadlocked with
no bug planted, so for that column I count only other kinds of failure, or a clear excess.

| bug | first version | now: a seed that catches it |
|---|---|---|
| `elect-a-stale-chain` | 37 forks | 5, a fork |
| `elect-with-three` | 34 forks | 5, a fork |
| `commit-with-three` | 18 forks | 16, a fork |
| `cold-start-with-four` | 17 forks | 18, a fork |
| `cold-start-with-five` | 5 forks | 6, a fork |
| `vote-before-sync` | 7 forks | 6, a fork |
| `ignore-checksums` | over 60 | 20, a primary cannot start |
| `prune-without-snapshots` | 45 stuck | 17, no progress |
| `seal-without-marks` | 10 late | 1, `late` |
| `refuse-what-is-in-doubt` | 48 assertions, 2 `refused_but_executed` | 20, the assertion |
| `vote-before-catch-up` | caught for the wrong reason | 19, a fork |
| `receipt-before-sync` | caught for the wrong reason | 8, no progress |
| `vote-without-batches` | missed | 10, no progress |
| `rejoin-without-batches` | missed | 8, no progress |

My first patches for two of them broke something else as well (one made reads fail, the other kept any restarted
replica from rejoining), so I rewrote them. For the rest I added ambushes: destroy a minority that ran ahead, cut the power to slow disks, and destroy
the holders the moment that a wiped replica claims to have caught up.

Four were never caught:

- Rejoining without the batches, but with the state. The executor's snapshots then make up for them. The patch
  now drops that condition too.
- Keeping a restarted worker's receipts. I ran it on the first version only, and then dropped it.
- Counting a replaced incarnation's ballots, and counting a vote shown under a later promise. Neither forked in
  4,000 seeds, even with an ambush that cuts off each new leader as it starts. They need several elections to
  line up within a round trip. The model check finds both, which is the reason to have both tools.

## Seeds 0 to 99,999

On `6470438` the sweep took 13 minutes on 30 cores, beside the planted bugs. No seed broke a safety promise, and
91 failed. ([Two other sweeps](separate-machines.md#what-100000-seeds-found) ran on separate machines.)

| seeds | failure | examples |
|---|---|---|
| 77 | `late`, 76 of them on `global` | 852, 1202, 2902; 94103 |
| 7 | `stalled`, one of them on `global` | 34604, 45952, 79102; 15704 |
| 3 | `wrongly_throttled`, on `global` | 20102, 66254, 68403 |
| 2 | Several of those, on `global` | 32554, 35152 |
| 2 | No progress after healing | 73982, 93695 |

All 89 service failures had one mild fault. I replayed the other two and read their final statuses:

- **73982.** Executor 2 stood at anchor 135, the oldest that its primary had, while the primary waited for it to
  fetch a snapshot. That looks like the stale call for a snapshot that `931ba74` fixes.
- **93695.** Worker 2 of shard 1 had its disk damaged, and 1.2 s later workers 0, 1 and 3 of that shard were wiped.
  All seven primaries were ready and no worker lacked a committed batch, yet leaders stepped down term after term
  with nothing committed. My guess is the endless cold start's cause without a cold start: the newest chain ends in
  an uncommitted anchor whose batches nobody has any more. I did not confirm it, and nothing fixes it.

Both pass on `3285bd8`, which proves little, since changes to timing reshuffle the seeds. My guess about 93695 was
half right: [recovery.md](recovery.md#anchors-whose-batches-are-lost) has its cause.

The planted bugs needed upkeep. `receipt-before-sync` no longer applied. `rejoin-without-batches` was missed once
workers withheld their own readiness (`738f554`), so it now removes that guard too, and seed 68 catches it. The
other 13 were caught on `6470438`.

## One mild fault

Of the 3,000 mild seeds below 50,000, 19 broke a service promise: 16 on `global`, and 3 `stalled` elsewhere. Printing
each seal with the marks that it waited for, beside each gateway's moves, showed these causes.

| cause | change |
|---|---|
| A gateway took 600 ms after a new leader's start to leave a bad worker. Nobody waited for its lane, and five blocks were sealed | Blocks of 460 ms, for two blocks after a mark is lost. My earlier try at 88 ms was shorter than an ordinary block there |
| A lane that lagged by 300 ms was too slow for the seal, and not slow enough for gateways to leave | The same, for as long as a late lane's mark moves |
| A restarted worker wrote before its farthest link was up. Executors there fetched its batches, fell behind, and lost their gateways | It links first |
| A leader whose worker heard no peers counted anchors to find that out, and wrote few. Its successor then began the open block anew: gaps of 279 to 342 ms | It goes by the clock, and the block runs on |
| Gateways refused copies after 1.44 s without a block, though the promise allows a gap of 1.63 s | They wait 1.66 s |

| version | failures among mild seeds on `global` |
|---|---|
| Before | 16 in seeds below 50,000, which hold about 170 |
| Long blocks after any change of marks | 11 of 338 |
| Workers link first, and the simulator's own fault below is fixed | 2 of 338 |
| Long blocks only when a mark is lost | 0 of 364 |

The simulator's fault: it leapt the clocks, waited a fixed time, and sent old keys again. With long blocks its clients
had not yet seen the new time, so the checker took the expiries for the venue's. It now waits for that block.

On `ca59981` no mild seed of 0 to 99,999 fails. Three ambushes make no progress: 19155, 28010 and 37716.

`seal-without-marks` was missed on that commit: in the tests' few seeds that judge service, the shortest block alone kept
the promise. For a while its patch halved that timer too. The patch is now as it was, and the tests run
54 more mild seeds. With the bug planted on `b97b7d5`, seeds 953, 2203, 2453 and 2503 were `late`, and no other that judges service below 3,600.

## Mild seeds on `global`

On `9558089` one of seeds 0 to 29,999 failed. Only 3 seeds in 1,000 are mild and on `global`, and they fail most, so I also ran
the 3,072 of them below a million. Each change reshuffles the seeds, so differences of a few are noise.

| version | `stalled` | `late` or `wrongly_throttled` alone |
|---|---|---|
| `9558089` | 14 | 14 |
| [Wary in an old block](stranded-batches.md#blocks-that-are-already-old) | 0 | 17 |
| Covered batches are kept for a running replica | 0 | 2 |
| Cancel batches are logged with the vote | 2 | 7 |
| A candidate does not count a replica that cannot hear it | 0 | 5 |

Most of the lateness was a race with pruning. A far replica missed a failed worker's last batches, and four snapshots covered
them before its fetch came. Its executor then tried every worker for 3.1 s before it asked for a snapshot. I first blamed the order in which
executors try workers, which does lose 650 ms to two dead ones, but that much is excused.

Two kinds remain, of one to three messages each. I have not traced either.

- The leader's whole region lags by 300 ms, and messages sent just after the excused second are late: 66252, 532003, 685254.
- The far region restarts, and its gateway's messages are late about 1.3 s afterwards: 338454, 618554.

**A probe that cannot succeed.** In 18937 on `9558089` four clocks were ahead at a cold start, and the venue's clock leapt by
14.6 s, as it may. The venue went on sealing blocks. The simulator made its probes' keys before its clients had seen one of those, so
the keys had expired, and it sent the same keys until it reported no progress. A real client would make a new key. The
clients now see a new block first, and that wait comes out of the probes' own limit.

## A second ambush

`cold-start-with-five` had been caught by luck, and on `c9016ee` no seed of the tests caught it. One seed caught `keep-stranded-votes`.
The ambush for the first needed four independent draws to fall right. The one for the second struck at a random time, whether or not
an anchor was stranded, and a stranded cancel now comes back from a primary's log.

More kinds of ambush would have shared the same 96 seeds. So a third of the ambushes that leave seven replicas are followed by
another, once the first has healed and been probed. One has no draws that matter. The other watches the vertices, and strikes
when two replicas have voted for an order that only they hold. Of seeds 0 to 299, 12 then caught the first bug and 13 the second.

## An old block across a handover

Mild seed 20254 on `c9016ee` went 274 ms without a block. The leader's worker was cut off as a block began, and its successor took office with
that block 135 ms old. It had seen no lane fall silent, so it named batches early. Two more workers were cut off 29 and 46 ms
later, no anchor got four votes, and the seal waited for another election.

A leader that takes over a block which is half way to its limit now names nothing early until it has sealed it. That changes the
seed's later faults, so I also tried the rule from term 4 only. The same three workers then fail, the last 14 ms sooner, and the longest gap is 201 ms.
With the rule, seeds 0 to 29,999 pass. I did not measure what it costs cancels on real processes.

## A lane written twice

Seed 72442 of 100,000 on `5d20df5` stopped a worker on a batch that it could not read. Its disk had been damaged, so it had given up a lane beyond a gap and
begun to fetch it again. It restarted half way, and the new records now joined the old ones, which lay earlier in the log. Trimming takes a lane's first batch
for its oldest record, so it deleted batches for which the worker had given receipts. I reasoned that from the code and the faults, and did not trace the trim. A record now
cancels all higher ones before it (`4448ec0`), and with only that change the seed passes. The fault was old, and 120,000 seeds of earlier builds had missed it.
