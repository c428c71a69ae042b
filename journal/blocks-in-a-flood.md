# Whole blocks in a flood

## The problem

`sustained-3m` offers several times what the 32-core machine carries. It should exit 1 with only service promises broken. At c7e352b
it exited 2 in three runs of four, with "no gateway gave block N: older than the history". Nothing committed was lost, but at that
rate an executor writes almost no history and holds 96 MiB of blocks, and the run's reader had fallen out of that.

Logging each block as the reader got it showed where. In the flood's first second the venue seals about 80 MB in four blocks, some of
over 30 MB, and executors fall silent for long enough that gateways move between them. Two traced runs of the old code both ended
with a verdict, but narrowly: one block came 2.7 s late in each, with some 60 to 80 MB behind it. No failing run was traced, so the causes
below come from those near misses, the nodes' logs and the code. The first four were then reproduced in unit tests.

| cause | change |
|---|---|
| After a move, the stream began at the next new block. Those skipped were fetched as queries, at about 20 MB/s, while the venue made 40 to 60 | A stream starts where the last broke off, or at a `Blocks` feed's cursor, up to 512 blocks back |
| A gateway acknowledged blocks at once and kept 32 MiB, so a reader further behind was also left to fetch | It keeps up to 512 MiB that a `Blocks` feed has yet to read. Only the operator can have one |
| Each restart of a stream opened its 8 MiB window again, and a link is dropped at 64 MiB unsent | The window outlasts the stream, and a gateway acknowledges blocks from an executor that it has left |
| One block in a gap made the gateway call every earlier block too old | It remembers the missing heights themselves |
| The reader left a gateway after 3 s without a block, and with it all that was held for it there | It stays for up to 15 s while the gateway's height rises |

The first attempt had only the first, second and fourth change. Its run got a verdict, but two executors dropped their links to the
gateway, one block came 4.6 s late, and the reader went through the flood on a gateway that senders used.

With all five, two runs of `sustained-3m` and one of `sustained` each exited 1 with no safety promise broken. The reader stayed at its
gateway, and the latest block came 1.7, 1.4 and 0.9 s after its own time.

## Options not taken

- More history on the replicas of a local run would hide the fault from the bench and leave it for every operator's reader.
- An archive follower in each run would cost a core and the disk that the logs sync on.
- Cheaper queries for blocks would let readers take more than their fifth of an executor's thread.

## What remains

A reader whose own gateway dies has about 96 MiB of blocks, two or three seconds of such a flood, to find another. A single block
of over 64 MiB can still cost a gateway its link. An archive follower is the answer to the first for a real venue.
