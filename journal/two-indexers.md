# Two indexers under load

## The problem

Every replica made records, fates and the index at any load. At 500,000 messages a second that took 2.4 of the 32 cores that all
seven shared. The index is about two thirds of it: 435 ns a message, beside 146 for records and 87 for fates.

| option | why, or why not |
|---|---|
| Index only when asked | The first reader after ten busy minutes would wait for minutes |
| Let gateways find a replica that indexes | A gateway keeps links to four. Only a whole region's replicas are sure to be among them, and a region can be lost |
| One indexer | No fill could be read from its failure until another had caught up |
| **Two, and the others pass questions on** | A read may take a round trip to another region. If both fail at once, reads wait for a third |

Only the last was built. No indexer is elected. Each says how far behind it is, and a replica rests while two are better placed.
That one rule also covers an indexer that is frozen, stuck on a gap or starting from an empty disk. And a replica that is behind
for any cause now gets its answers from one that is not.

## What it does not save

With a store, a replica that has rested skips to the newest [span](history-in-the-store.md), so those blocks are indexed three
times: by two replicas, and by the span's maker. With no store the work is only put off, and costs more later, since the blocks must
be read from the disk. Peers could copy finished spans in its place.

Records and fates are still made seven times. Look-ups of old keys, which are part of trading, read them on every replica.

## In `peak-hour`

One run, with seven replicas on one machine and one disk, and a reader that asked each gateway in turn for the newest trade. Five replicas rested.
For 30 s at 800,000 messages a second the newest trade was at most 0.6 s old when it came, though two reads in the first 8 s took 3 s.

Then the archive's writes fell behind on all seven, with up to 1.1 GB waiting. They gave up records that the index had not read, and **no
trade could be read for 35 s**, until one had replayed them. The index now has its own hold on the newest 256 MiB of blocks, and a queue that is
behind syncs every MiB in place of every 128 KiB. That slow syncs were the cause is a guess, and the run has not been repeated since.

## A whole `peak-hour` afterwards

One run, with 1.45% stolen, held 800,000 a second for all 40 s. Its cancel p99 was 137 ms, and it broke only `late`, by 0.16% at
the clients. Of 25 reads of the newest trade, 22 were at most 1.02 s old. Three failed after about 5 s, when both indexers were 20 to 50
blocks behind. A page of the newest rows was `busy` until its index had reached the newest block, so a steady lag failed every try.

A read now owes only the blocks that were sealed when it came. If the index is within 64 of those, it files some, lets other readers
have their turns, and goes on. And a resting replica passes a read to the indexer that is least behind, where it used to answer
`busy` itself unless one was within 32 blocks.
