# A restart while only four are left

Every start is a recovery, and four others must commit the new incarnation. With the largest region lost there are only
three others. So one crash, or one patched kernel, stopped the venue until six replicas ran or a person forced a start.

| option | verdict |
|---|---|
| Trust a log that matches `marks/` | Forks. A machine that is rolled back whole matches its marks. 0 to 3 commit, 3 is rolled back, and 3 to 6 go on |
| Standby machines that take the lost replicas' places | Not built. Only they outlive a further death. But the replaced three are old disks for ever, so generations would have to move into the anchors, and it takes three more machines |
| Four regions, as 2-2-2-1 | Needs no code, and leaves five. Not every operator has four sites |
| Strike the lost three out in an anchor | Chosen. No new message, disk or machine, and two bytes in an anchor |

This is the price, with replicas 0 to 2 struck:

| in reach | restarted | without the strike | with it |
|---|---|---|---|
| 3 to 6 | One | Waits | Trades |
| 3 to 6 | Two | Waits | Trades, from rules 5 on |
| 3 to 6 | Three | Waits | Waits |
| 0, 4, 5, 6 | None | Trades | Trades |
| 0, 4, 5, 6 | 0 | Waits | Trades |
| 0 to 2, and one or two others | None | Trades | **Waits** for a third of the four |

No safe design keeps {0, 1, 2, 3} trading: 3 may have an old
disk, and {3, 4, 5, 6} have gone on.

## The rules, and the fork without each

The model check runs the real counting rules. `ordering/tests/model/strikes.rs` has each history.

| easier rule | fork |
|---|---|
| Three who are caught up always suffice | 0 to 3 commit, 3 forgets, and 3 to 6 go on |
| They suffice from the striking anchor on | 0 to 3 drop that anchor, 3 forgets, and 3 to 6 go on from it |
| They still suffice after the region is named again | Two threes among seven do not meet |
| No fourth vote | Two of the three forget, and six start cold without the commit |
| No fourth promise | Two of the three forget, and six start cold in a lower term |
| A struck incarnation is named again | The region and the leader commit its return, the leader forgets, and 3 to 6 drop that |
| A strike clears the name | Each of the three is elected in turn, and names itself |

Two more were missing from the first design, and its own model had passed without them.

- **The four promises must have held at one moment.** 3 promises a term to 6, who has not heard of it, forgets that, and is
  readmitted. Its disk is then good again, and its promise still in flight. With that one as the fourth, the term is on three
  disks. The first model let nobody promise before the candidate stood, and its four promises were never so far apart. The
  election now repeats its promises, as a cold start does, which costs a round trip only when just three are caught up.
- **A struck replica that returns is still running.** It was to rejoin "as after a restart". But the fault model allows three
  old disks while four processes run. The region returns, 3 to 5 come back on old disks, and the six see nobody caught up, so
  they start cold without 6's commits. The first model counted a return as a restart, which put this outside the fault model.
  So there is a standing for it, `Returning`, and six wait if exactly three of them have restarted. With four or more that have
  run all along, at most two disks are old, and six may start. Without that second half, {0, 1, 2, 4, 5, 6} would wait after a
  restart of 4.

## Half way in, and half way out

The model demanded progress only once all seven could talk. So it missed that an anchor which begins a strike, or ends the few, left
three of the four unable to elect if it did not commit in its own term. They could have gone on both before it and after it.

| option | verdict |
|---|---|
| Elect by the newest commit's roll | Forks, as "they still suffice" above: the return may have committed elsewhere |
| Count the fourth vote in a later term | Safe only if all three voted in time. With one or two voters nobody is elected |
| Name one returning replica at a time | Leaves the step from five to six. Kept, since it needs no new rule, and so works before `finalize` |
| A quorum that meets those of both sides, as in Raft's joint consensus | Chosen. Three that are caught up and not struck, and a witness |

A witness is a member that has forgotten nothing which four of the seven could have done. On the way in, that is a struck replica
which is still caught up. On the way out, it is an *heir*: an incarnation that was named when the few ended. Heirs are worked out from the
chain, so no anchor or message has changed. 0.4.0's `verify` would refuse such an election, so witnesses count from rules 5 on.

| easier rule | fork |
|---|---|
| An heir that restarts is still one | The region returns, 0 to 3 commit, 3 forgets, and 3 to 6 go on |
| Any number of heirs count | The region and the leader commit its return, the leader forgets, and 3 to 6 drop that |

The random histories find both. One wait remains: every heir in reach restarts before the return has committed. No rule can end it while
any four members are a quorum, since those heirs may have caught up and gone on with the replicas that are out of reach.

## Two restarts at once, and the waits that remain

A region of two that loses power is the likeliest second fault, and it stopped the venue until six were in reach. But any two of the four meet any
three, so they know of every commit. They may go on if the other two vote with them, which also makes two such quorums meet. The election
repeats its promises, so that both restarts are known to have happened. It needs all three lost replicas struck: leaders often struck only the
first two to be missed, which left 9 of the simulator's 24 seeds waiting. Disks that are known to be empty do not count, or two stray machines could revive a history.

Five replicas have no such quorum, so only scripts and random histories at seven check it: 300,000 that begin after a strike, and as many others, gave no fork.

Each wait that is left has a twin within the fault model, which those in reach cannot tell from it, and in which going on forks. The model plays each.

| wait | twin |
|---|---|
| 3 restarts before the strike | 0 to 2 were only cut off from 4 to 6. They have committed with 3, which is back on an old disk |
| 3, 4 and 5 restart after it | They had committed with 0 as their fourth, and are back on old disks |
| Only 3 and 4 are in reach of the struck | After they commit, they come back on old disks beside 5 and 6, who readmit them |

So a rule can end the wait for two restarts, or the last row's, and not both. With only one of the four in reach of the struck, the same holds against a single restart.

## Smaller choices

- **A struck replica keeps its incarnation only while it may be needed as a witness.** After a power cut at the
  four, a cold start needs six votes, and the struck ones count for nothing until they have new names.
- **While only three are caught up, blocks go on and say an outage,** as when a shard has three workers. At first no block was
  sealed. But a fourth with a damaged log may need a newer snapshot than any peer has, and peers take one only at a seal.
- **A log that has lost its beginning fetches the older anchors.** Its empty worker otherwise had no point from which to fetch, so
  it could not vote for a cancel in flight, and nothing was sealed at which a peer could take a newer snapshot. About one simulated
  run in a hundred stopped so. Dropping such a log would be simpler, but would forget votes. Certifying every cancel first
  would cost a round trip for as long as the region is away.
- **8 s, not 10.** The promise is that a restart after 10 s needs no person, and the strike must have committed by then.
- **Only time with exactly four counts.** Going by when each was last heard, the first four to meet after a long partition
  would strike the rest at once.
- **`verify` works out when anchors are few** from the votes in their histories, with the same functions as the primary. For
  that `quorum.rs` moved to the `dag` crate. Certificates did not change: they name four replicas that hold the batch.

## What was checked

No fork in 150,000 random histories with strikes at five replicas, nor in as many at seven, nor in searches of every order around a
strike (760,000 states) and a return (500,000). Chance finds six of the nine forks above, and only the scripts find the rest.
