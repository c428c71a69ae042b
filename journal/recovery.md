# Recovery without trusting the disk

## Problem

Two groups of four can share one replica, and a replica that comes back with an old disk cannot tell.
If it votes as if it remembered, the chain can fork. The model check shows that fork in three replicas
when the rule is taken out (`Flaw::TrustsDisk`).

## Options

| option | why not |
|---|---|
| Trust a disk whose checksums pass | An old disk passes |
| Ask four peers for their state, with a vector of incarnations on every message | Safe, but incarnations must be ordered without a disk, which is a protocol of its own |
| Commit the new incarnation in the chain (chosen) | Costs one commit for each restart. Incarnations can be random numbers, since the chain orders them |

Cold start is the same election with another count: six replicas of any standing in place of four that
are caught up. So there are two counting rules in all, in `quorum.rs`, and the model runs those very
functions.

Workers need no protocol. A receipt says what is on the disk now, so a wiped worker's receipts are
simply low.

## What the model covers

Every order of events, with every ballot ever sent still in flight. A last step heals each state and
demands that all replicas catch up and commit.

| search | states | rule taken out, and the fork found |
|---|---|---|
| 3 replicas, three more terms | 339,740 | Electing any chain; counting a vote cast in a later term |
| 3 replicas, a voter and the leader lose their disks | 1,969,450 | Trusting the disk |
| 3 replicas, all restart, one bad disk | 251,262 | A cold start by a bare majority |
| 3 replicas, one restarts, one gets an old disk or takes back a vote | 317,384 | Taking a replica out of reach for dead; believing an old standing |
| 5 replicas, one restart, two that never hear of the new term | 88,819 | Counting a replaced incarnation's promise |

Five replicas without those limits did not finish in a minute on 12 cores. The last fork needs five, and it
needs a candidate to copy committed anchors from a peer while it stands. My first model left that step out,
although the code has it.

## What went wrong

- The first rule treated a replica out of reach as not running. That forks: see below.
- The simulator's first 300 seeds found a deadlock in 15. A replica lacked batches that the others had
  pruned, so it could not vote, and its own base moved only on the word of caught-up peers, of which a cold
  start has none. Now any peer's snapshot counts, and a replica skips to a peer's base.
- A cold start seals empty blocks, and gateways took them to mean that the venue traded. With a region
  wiped during a power cut they refused 323,616 copies over three seconds. Executors now serve only once
  the start has ended.

## Six, with a seventh that is only cut off

Three replicas may have bad disks while four run, and a replica that is cut off still runs. So let four commit while
three are in the dark, roll three of the four back, and cut the fourth off. The six in reach started, and the chain
forked, in 8 of the first 160 ambush seeds once I had added this one. The model had hidden it: it allowed a start by
six only when it knew that few disks were bad, which no replica can know.

The six see the same thing when a region and one more replica die and only the region returns.

| option | why not |
|---|---|
| Keep starting, and narrow the fault model | The model is the contract, and it allows waiting |
| Commit that a silent replica is out, so that it cannot be the fourth | It would then need four others to readmit it. A healed cut would no longer give back a quorum |
| Take a refused connection as proof of death | A firewall can refuse too, and a dead machine refuses nothing |
| Wait when the seventh could make four (chosen) | That one case now needs the seventh, or an operator |

I built only the last. It has a catch of its own: a replica can promise as "recovering" and catch up afterwards, so
that four run after all. Each supporter therefore repeats its standing before six start.

## Anchors whose batches are lost

Three seeds in 200,000 never ended their cold start. Two replicas had voted for an anchor, and both had then lost the
worker's disk. An ambush for it stopped the venue in 10 of the same 160 seeds.

My first idea was to let the leader drop a tail once every replica says that it lacks a batch. But those reports are
made at different times, through two links each, and a batch can move between them. Each fix needed another round.
The rule that I kept needs no new argument. A primary whose worker has lost what it vouched for is already a bad
replica, and a bad replica may forget anything. It only has to know that it did vouch, since a vote may also rest on
others' receipts. So the log lists the lanes that a vote took on trust, which is nearly always none.

That ambush wiped the disks or rolled them back, and damage at random seldom hits the newest batches. So another damages both until those are
gone. It passes 48 of 48 seeds, and with the rule taken out 21 of 24 never start.

Seed 93695 on `6470438` looked the same and was not. Five replicas could have elected one of themselves. The two with
the doomed tail took turns for 25 terms, because each could win a few milliseconds before any rival could, and a
replica gave way only to rivals that could win already. A leader that has failed now always waits one turn.

## The clock

The median of the clocks *heard* is wrong when three of five are. The fourth highest is never ahead, but with four
replicas up it is the lowest, and one clock that is behind would stop time. So the fourth highest and the fourth
lowest only bound the clock, and it runs on by the monotonic clock between them. The ambush showed both failures of the
old rule: 9 seeds leapt ahead and 4 stood still.

## Restarting everything

At 80,000 a second the first block came 1.1 to 1.6 s after every process was started again. In one run:

| from the start | what | change |
|---|---|---|
| 0.2 to 0.6 s | The first promise waited for its log to write 8 MiB ahead | The log grows an empty file at first. The election now ends by 0.3 s |
| 0.1 to 0.7 s | Loading a snapshot of 60 MB, half of it cache misses in putting orders back | They are indexed once, and prefetched |
| up to 1.4 s | Primaries voted only once their executors had replayed, so the venue waited for the fourth | Tried, and taken back: see below |
| throughout | With memory that the host had taken back, touching reserves took 61% of all CPU | Workers and gateways do it 3 s later |

On `bcb734c`, `fault-kill-all` then passed in its one run, with the first block about 0.85 s after the start. Three wiped
replicas had caught up 3.9 to 4.2 s after theirs. Returning clients also send all that they have saved up, and were `late`
as they count it, so a new gateway holds its marks for 40 ms while a crowd logs in.

That run let a primary vote before its executor had replayed, which was wrong. A primary with an old disk can sit beside a
worker that has dropped the batches which its old snapshot needs. Three seeds of 100,000 on `ca59981` then destroyed the other
holders, and some nodes never recovered. Commit b97b7d5 put the wait back.

I lost some time profiling a build without link-time optimisation, whose engine is much slower. More frequent
snapshots would shorten the replay further, but an engine runs slower while one is written, so I left them at 20 s.

## What workers have dropped

Waiting for the replay did not close that hole: an executor can replay from other replicas' workers, and its own
disks would still lack the stretch between its old snapshot and its workers' oldest batch. With the wait,
`fault-kill-all` and `fault-no-quorum` also broke `stalled` again.

Workers now store and report the anchor that they have pruned to, and a replica has caught up only once its snapshot
covers that. The wait is gone again. The three seeds pass with this change alone applied to `ca59981`.

## Two workers cut off together

The outside audit cut off a worker of the leader and one of another replica for 0.6 s, and blocks stopped for all of it.
My reading: the leader had named a batch that only those two held. It stepped down, but the other replica had voted for that
anchor too, so it had the longest chain, won, and got nothing committed either. A replica whose votes nobody has joined now
stands last.

Three audit seeds with 16 such cuts each, at a pace of 10 ms, gave these gaps over the 250 ms allowed, at most three a run
being printed:

| | gaps, ms |
|---|---|
| Before | 251, 269, 279, 281, 283, 527, 688, 690 |
| After | 253, 253, 261, 262, 264, 266, 275, 276, 282 |

So the promise still breaks, in 10 of 48 cuts against 9 before, but by the length of one election and not of the cut.
At the usual pace on `continental`, one of the five pairs of cuts in `fault-two-workers` left 380 ms, which I have not
explained. Closing it needs the leader to notice sooner, or to name only what a third replica holds, which costs every cancel.

## A cold start is close to its limit

`fault-kill-all` exited 0 in four of six runs of 6bf3b06. One of the others left 1,100 ms without a block, against 1,000, and one broke
`late` at the client while every sender logged in again. Two runs of 24426a2 stalled likewise, and two of c7e352b did not. Reserved cores
are not the cause: one of two runs without them failed.

| from the start of the processes, in one run | seconds |
|---|---|
| The primaries are linked | 0.13 |
| A leader is elected | 0.29 |
| All seven are caught up | 0.39 |
| The executors have loaded their snapshots | 0.08 to 0.39 |
| The first block reaches a client | 0.9 |

So the last half second is the best-placed executor's replay, of up to 3 s of trading, while six others replay beside it. It already begins
before the election. On separate machines, snapshots every 4 s instead of 20 made it shorter, and not short enough.

## Two waits that were not the replay

The last section blamed the replay, and that was half wrong. On a host twice as fast the second kill of `fault-kill-all` still left
about 2 s without a block, of which the processes were down for 1.25. The logs showed a leader that got nothing committed for 336 ms.

| guess | change | gap at the second kill, ms |
|---|---|---|
| | None | 1,945, 2,029 |
| The wiped replicas fetch 8,600 anchors, 512 KiB for each round trip | A venue that is stopped sends 8 MiB at once | 2,049, 2,060 |
| They cannot vote for the last anchors until they hold those batches, and a lane is fetched from its beginning. Receipts would excuse them, but only those of replicas that are caught up count | Four votes certify an anchor too (cbc17ce) | 1,566, 1,821 |
| The first kill's gaps came in steps of 250 ms, which is how often a gateway asks again about a login | It asks a new executor at once (e581242) | 1,651, 1,692, 1,552 |

The first guess was hidden behind the second, and I kept it without timing it alone. From the election to five replicas caught up went from
480 ms to 90. The old wait grew with the round trip and with the batches kept, so on `global` it would have been many seconds.

Counting the receipts of replicas that are still recovering would also have worked, but a stale one can outlive its disk, and the guards
for that needed a page of argument. A vote of the current term needs none: it vouches exactly as the votes of a commit do.

On a slow host, five runs in turn with 9558089:

| gap, ms | before | after |
|---|---|---|
| First kill | 1,927, 1,937, 1,916, 1,912, 1,938 | 1,826, 1,996, 1,752, 1,781, 1,894 |
| Second kill | 2,422, 2,601, 2,595, 2,427, 2,397 | 1,908, 2,029, 2,066, 2,244, 1,986 |

None of the ten stalled, but one run of the new code broke `late` at the client, 0.14%, while every sender logged in again. What is left there is
loading a snapshot. On the fast host 62 MB take 190 ms, 60% of it in cache misses as orders go back on the books, which are prefetched already.
