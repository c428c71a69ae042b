# An archive that loses nothing

## The problem

History was written at a limited rate and trimmed (see [history-on-a-shared-disk.md](history-on-a-shared-disk.md)). It
reached back three minutes at normal load, and after one run of `sustained` and a restart, 25 of 135 sampled blocks
were gone. A page of fills scanned 64 blocks, so two fills four minutes apart took 165 requests.

## What must not wait, and what may

Only the input cannot be made again. It shares one queue with snapshots and goes first, so a snapshot that a replica
took itself never covers input that it lacks. Records and fates are over half of the bytes, so they
have a queue of low priority, and are dropped from memory and replayed later if it falls behind.

Low priority was not enough where seven replicas share a machine. A profile of `sustained` at a third of its rate gave
these samples for all seven, so over 300,000 messages a second the last two now wait (543ae04).

| executor's thread | input and snapshots | records and fates | index |
|---|---|---|---|
| 9,659 | 1,979 | 4,376 | 8,496 |

A downloaded snapshot does cover input that the replica lacks, so it counts toward pruning only once that is fetched.
The first try hung a cold start in the simulator (seed 70). Workers had pruned beyond the base that their primaries found
in their logs, and only four fresh snapshots had been moving the venue past those batches. Primaries now tell how far
their workers have pruned.

Every replica keeps everything. Sharing the work out would save disk and CPU, but a gateway would then have to
find which replica holds a block, and losing a region would need a rule of its own. That was not built.

Replicas cut pieces at their own snapshots, so that they do not all write at once. Pieces therefore overlap, and
repair asks for ranges and not for files.

## The codec

Figures are bytes a message for 800 blocks of a run at the rate and mix of `calm`. The generator's keys are serial
numbers, so a throw-away program gave each 74 random bits first. The rows marked * are from 200 of those blocks.

| input, with its anchors and DAG | bytes |
|---|---|
| As it is * | 53.4 |
| zstd level 1 over whole rows * | 30.9 |
| By byte column, each a block of one zstd stream (b6a3318) | 25.8 |
| **By byte column; constant and random ones skip zstd (e2716e5)** | **25.8**, or 20.7 without the DAG |

The columns are those of the Borsh encoding, grouped by a row's length. A codec that knew the fields could also use that
an account follows from its sender, but it would have to be frozen with each version of the rules.

| records | bytes |
|---|---|
| As they are * | 84.2 |
| zstd level 1 * | 37.0 |
| With the entries as a zstd prefix (b6a3318) | 19.1 |
| The same at level 5 *, or with long-distance matching * | 17.8, 17.4 |
| **Pointing at the entries, and the rest by column (e2716e5)** | **12.6** |

I chose the prefix first because it was five lines, and made-up blocks gave 8.8 bytes. Real blocks also hold fills,
ledger lines and levels. A profile of `signal-burst` then put 27% of the archive's 4 µs a message in zstd's match
finder, which mostly searched random keys.

## The index

A row in the store for each message would be 80,000 inserts a second on every replica. So each account's new rows are
gathered in memory and stored as one value, in sorted runs that skip the store's journal. fjall merges such runs; a
copy-on-write B-tree would rewrite a page for each active account. That choice rests on this reasoning alone.

Fills and ledger lines are stored whole. Orders are most of the traffic, so the index holds only the blocks that have
them and 9 to 26 bytes for each later change, and a page decodes up to 16 blocks. It took 11.4 bytes a message
for 100 million made-up messages, and 26 in the run above, where one message in 16 made a fill.

The first version kept a buffer for each list, and the same profile put 18% in finding and growing them. Rows now go
to one log, and are sorted into lists when it is stored.
