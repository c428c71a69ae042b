# Three forks at a start, and why no search had found them

## Problem

A warm term counts only replicas that are caught up, and such a replica has forgotten nothing. A cold or forced start also counts
those that are not. The argument for that looked at one moment: of six or seven disks, one holds every commit. But a count is gathered
over time, and the fault model bounds only the bad disks of a moment.

A review of the counting rules, by a model that had not written them, gave two histories. In both, three replicas are left behind, the
other four trade, and three of those four lose their disks and then reach the first three. Writing down why the first is wrong showed a third.

| who is left behind | what it does with the wiped replicas | lost disks |
|---|---|---|
| The leader of a cold start, before it has heard that four are caught up | Names them, and commits with six votes | 3 |
| A candidate with two stale promises: one from the replica that remembers, and one from a replica that has caught up since | Counts seven, and starts cold | 3 |
| The leader of a forced start, as in the first row | Names one, and commits with four votes | 1 |

All three undid commits on seven real primaries (`tests/scripted/forks.rs`). Timers make them rare: the leader must be frozen, or it
gives its term up within 2 s. Every release had them.

## Options

| for | option | why not |
|---|---|---|
| The leader | It resigns when it hears a new incarnation of an elector | Not built. One replica in a crash loop would end every cold start, though the other six could finish it |
| | It names the first incarnation of each replica that it hears in its term | Built first, and dropped by reasoning. In a forced start, a replica that the parent anchor names can vote unheard, catch up, forget, and then be heard "first" |
| | It names only its electors, until four are caught up (chosen) | A latecomer waits for that. If an elector of a forced start by four restarts, the operator may have to force again |
| The candidate | Promises expire | Safety would rest on a timer |
| | Every supporter repeats its promise, as six already did (chosen) | A round trip and a heartbeat more for a start by seven |

The leader simply does not link to the others' vertices. So anchors, the sequencer and `verify` are as they were, and old histories still verify.

## Why the searches missed them

The exhaustive searches had one election after a restart, and these need two, with restarts on both sides of one. They now may begin from
a scripted opening. At three replicas, a start is then forked after 192,301 states without the first rule, and after 24,091 without the second.

Openings only find what somebody has thought of, so the model also takes random walks. A walk is twelve scenes. In each, one side of a partition
restarts some replicas and gets part of the way through a term, and those that restarted tend to change sides. At five replicas:

| rule taken out | first walk that forks |
|---|---|
| A restarted replica trusts no disk | 1 |
| A cold start needs more than a majority | 3 |
| The absent replica may be running | 327 |
| A cold leader names only its electors | 733 |
| So does a forced one | 4,306 |
| All but one repeat their standings | 11,551 |
| All repeat theirs | 22,639 |

With every rule, 5 million walks at five and 5 million at seven gave no fork, and each healed. Walks have no batches, and force a start only at
their beginning. They first took 8 ms each, nearly all in trying every old vote of each replica. An incarnation's last vote says all that its earlier ones do, and
with only that a walk takes 0.1 ms.

The simulator could not have drawn the first history. It allowed three wipes only while four replicas had been *ready*, and an executor is not
ready before the start is over. The two new ambushes ask that four are caught up. With a rule taken out they fork in 13 and 5 of 24 seeds.
