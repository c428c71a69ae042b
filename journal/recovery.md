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
| 3 replicas, a voter and the leader lose their disks | 2,539,480 | Trusting the disk |
| 3 replicas, all restart, one bad disk | 380,830 | A cold start by a bare majority |
| 5 replicas, one restart, two that never hear of the new term | 88,819 | Counting a replaced incarnation's promise |

Five replicas without those limits did not finish in a minute on 12 cores. The last fork needs five, and it
needs a candidate to copy committed anchors from a peer while it stands. My first model left that step out,
although the code has it.

## What went wrong

- Three caught up, three restarted and one out of reach is ambiguous: if the seventh still runs, three bad
  disks are allowed, and six are not enough. Waiting for ever would fail "a region and one more". The rule
  counts disks that are known to be bad, and treats a replica out of reach as not running.
- The simulator's first 300 seeds found a deadlock in 15. A replica lacked batches that the others had
  pruned, so it could not vote, and its own base moved only on the word of caught-up peers, of which a cold
  start has none. Now any peer's snapshot counts, and a replica skips to a peer's base.
- A cold start seals empty blocks, and gateways took them to mean that the venue traded. With a region
  wiped during a power cut they refused 323,616 copies over three seconds. Executors now serve only once
  the start has ended.

## Left

A restart replays up to 20 s of batches, which takes 1.1 to 1.3 s at 80,000 a second. The contract
allows 1 s, so `fault-kill-all` fails `stalled`. More frequent snapshots might cure it, but an engine runs
slower while one is being written, and a burst is then more likely to meet one. Touching memory in the background
at a start did not cure it either: 1.3 and 1.6 s in one run, on a machine that was also running the audit.
