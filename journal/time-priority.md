# Time priority by arrival

## The problem

Orders were queued in the order of their commits. On commit 0c6eb0f a gateway beat its neighbour in 72% of ties, and a
post-only order always passed an earlier plain one, since it took its place at its commit and the plain one at the seal.

## Options

None but the one that was kept was built, so the others have no figures.

| question | option | verdict |
|---|---|---|
| When is a post-only order answered? | At the seal, held until then | Dropped. It was needed only while a revocation had to stop orders from earlier in its block |
| | At its commit, with a second try at the seal if the block could mend its rejection | Kept |
| Whose draw orders a tick's gateways in a queue? | The sealing anchor's | Every order of the block would be visited and hashed again at the seal, and a tick can span two blocks |
| | The last seal's before the tick's first order was committed | Kept for queues. Takes use the sealing anchor's, which costs nothing more |
| Where is a late order put? | In its place, at once | It moves other orders' seats, a cache miss each, though most are cancelled before anything trades there |
| | At the back, and the level is sorted when a take reaches it | Kept |

A priority is one word, since an order's row is one full cache line: 39 bits of tick, 8 of lot and 17 of count.

## What was wrong at first

- A retry through a nearer gateway could be committed before the first copy, and the take then waited for the retry's
  later stamp. Simulator seeds found it as `late`. A take now adopts the earliest stamp among its copies.
- Timers were advanced only at seals, so a post-only order was accepted after its grant had expired. They now advance
  at each commit.

## Left as it is

An entry does not say in which order one gateway received two holders' messages that went by different shards. Within a
tick they follow their commits, whose workers are shuffled.

## On real processes

`sdk/python/benches/ties.py` races 400 pairs for each of five pairs of gateways, shards or regions, in the queue and as takes. On a machine with more
runnable threads than cores, and a build with debug assertions, ties split from 48 to 53%. A head start of 3 ms won 91.5 to 100%, and under 95% in three of the ten.
On an idle machine (1697e85) ties split from 46 to 52%, and the head start won 95.8 to 100%.

## The bounds of a stamp

- Within one step, gateways draw lots, anew each time. One gateway's messages go in the order of their commits.
- A stamp counts as no later than its commit, and no earlier than the time up to which the last seal was complete. A
  retried take has the earliest stamp that is committed before it runs.
