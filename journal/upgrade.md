# Upgrading a released venue

## The problem

Release 0.1.0 (0c6eb0f) snapshots every 20 s, so a folder always ends with answered input that is in no
snapshot. Today's rules would run that input differently: queue priority, funding and liquidation all
changed. The folder that we killed under load shows the second difficulty. Its client had 18 outcomes from
block 649, which no replica had sealed, and the six live logs disagreed on both their last anchor (2604 or
2605) and their last commit (2603 or 2604). No node can finish the old history from its own files.

## Where the old history ends

| option | verdict |
|---|---|
| Require a clean stop and a final snapshot | The release has no such command, and a crashed venue must open too |
| An offline tool that reads all seven folders | It would repeat the cold start's rules, and on real hosts the folders are on different machines |
| **Each node converts its files, and the ordinary cold start settles the chain** | Chosen. Old anchors name rules 1, and the first new anchor seals the open block under them |

Only the last was built. The sealing anchor keeps the time of the one before. With the restart's time, takes
that waited in the open block would have run after the outage, and the new engine would have seen no gap and
skipped its reopening.

That old time caused a fault of its own. A primary that caught up on the sealing anchor ran the venue's clock on from
it, and a running clock follows no leap. In 3 of 12 starts the venue stayed 50 minutes behind. A primary now catches
up only on an anchor of today's rules, and 27 starts in a row had the right time.

Snapshots are not converted. One of version 1 is still what a wiped replica downloads while the old rules run,
and what `verify` starts from for the first new blocks.

## The frozen engine

We meant to copy the released engine and trim it. Most of it turned out to be layout: pages, indexes, prefetching
and spent rows, woven through the rules. So the rules were written again over `BTreeMap`s, and held to the original
by its own tests. We made the released engine record every call, ran its whole suite with 4,000 seeds of random
traffic, and replayed all 8,062 recordings: every header, and so every record and state hash, was the same.
Recordings of 2,554 blocks are kept as a test. Raising the interest rate by one millionth fails it.

The price is speed, which has not been measured. It is paid once, for at most a snapshot interval of input.

## Ledgers

We first let an upgraded venue's ledgers begin with its first new change. `history ledger` then added up to the wrong
balance. The import now writes an `Opening` line for every account.

## Released clients

A test client that used today's types would follow them when they changed. The one in `tests/clients/released`
decodes from a text copy of the released layouts. It passed against the released binary before it was used on ours.
