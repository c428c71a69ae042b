# Changing the number of workers

The number was part of the venue's id, of every greeting, of every cut and of every vertex. Up to 0.3.0 only a restore changed
it: a stop, a backup of the whole archive copied to every host, and a new epoch. A venue needs more workers just when it can
least afford that.

| option | verdict |
|---|---|
| In a restore | Chosen first, since a restore already begins with empty logs. Now deleted |
| In anchors, by a command of the operator's that goes through the engine | The engine does not know the number, and old clients cannot read a new operation. The cluster file must change anyway, so there would be two sources of it |
| In anchors, toward what the cluster files say | Chosen. The files hold the goal, and the chain holds the fact |

The first verdict on doing it in place was that holders would move with keys and deficits in flight. That was a wrong guess
about keys: the engine runs a key once, whichever worker batched it, so any worker can take any holder. Gateways therefore
need not move together, and one with an old cluster file just stays on the old shards.

## The steps, and why each waits

| step | waits for | or else |
|---|---|---|
| Any | All primaries in reach to ask for the same number | An executor lacks the new addresses, and leaders undo each other's steps |
| Deal to a new shard | Its worker in every replica in reach | A shard with under four workers is an outage, and one with just four outlives no fault |
| A gateway moves to it | As long as before it goes back to a better worker | No seal waits for that worker yet, so messages are late |
| Drop a shard's lanes | A stopping node's linger, and four receipts for each lane's last batch | A cancel never gets a certificate |
| Remove its workers | The chain to be pruned past those lanes | A power cut leaves commits that nobody can replay |

The last is why shrinking takes `init` twice. With one edit the old workers would be shut out at once, or would have no address
after a restart. Between the two, the cluster file has `keep_shards`, which 0.3.0's clients cannot read. They need not be given
that file.

## Copies in flight

Each copy could have remembered its shard and finished there. But a holder's next message, on the new shard, could then overtake
it, and each of a gateway's judgements of workers would have spanned two dealings. So moved holders' copies are sent again in
order, as in a failover. That doubles about a round trip's worth of their traffic, once.

A worker whose lanes were dropped and are wanted again exits, like any whose lanes have ended, and its unit starts it afresh.

## In an overload

Workers indexed holders by the number of shards that they had started with, so after a change neighbours shared a debt. They now
index by holder, and their primary tells them how many siblings to wait for.

Under the old admission, of six simulated changes at three times the capacity, one broke `unfair`, on `global`: twice, 2 s admitted 3,580
where the least is 3,600. The cause was never found, and went with [that design](the-ledger.md). The simulator draws the case again, first in seed 50.
All 17 such seeds below 40,000 pass, and so do 30 more that are forced onto `global`.
