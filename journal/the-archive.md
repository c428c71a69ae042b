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
| Pointing at the entries, and the rest by column (e2716e5) | 12.6 |
| **The same, with repeated fields XORed away (696b753)** † | **6.7** |

I chose the prefix first because it was five lines, and made-up blocks gave 8.8 bytes. Real blocks also hold fills,
ledger lines and levels. A profile of `signal-burst` then put 27% of the archive's 4 µs a message in zstd's match
finder, which mostly searched random keys.

Rows marked † are from 640 blocks of a later run, where the row before gave 12.8. A fill repeats its taker's key and account, a
ledger line its fee, and a replace both of its keys. Records reach clients, so their layouts are frozen anyway.

Fates took 17.5 bytes, mostly a second copy of each key. A block says all that they do, so they now hold 16 bits of a
hash and a height, in 2.5 bytes (696b753). The price is that a look-up decodes a block: about 0.5 ms on a normal day.

The DAG took 6.2 bytes in that run. zstd's level 9 gave 5.7 for nearly four times the CPU. Splitting its differences into
streams of codes, steps and digests gave 5.3, and would tie the archive to their encoding. I kept neither. Its end is now the
prefix of the anchor, which went from 1.2 bytes to 0.6.

## The index

A row in the store for each message would be 80,000 inserts a second on every replica. So each account's new rows are
gathered in memory and stored as one value, in sorted runs that skip the store's journal. A log-structured merge tree merges such runs; a
copy-on-write B-tree would rewrite a page for each active account. That choice rests on this reasoning alone.

Fills and ledger lines are stored whole. Orders are most of the traffic, so the index holds only the blocks that have
them and 9 to 26 bytes for each later change, and a page decodes up to 8 blocks. It takes 11 bytes a message
for 100 million made-up messages, and 19 in `calm` with random keys, where one message in 10 makes a fill.

| rows in memory | cores of a replica in `calm`, with the store's threads |
|---|---|
| A buffer for each list | not counted; 18% of a profile went to finding and growing them |
| One log, and a hash table of lists (e2716e5) | 0.13 |
| **Short sorted runs, written on another thread (1a5772d)** | **about 0.05** |

I had trusted fjall to merge. Its source shows one step of merging for each write, which moves a few files, so it could not
keep up for long. Merging in full would have rewritten each byte some twenty times on a day's index, by the usual
estimate for four levels. So the bulky lists are cut into eras, and the tree under fjall is driven directly. The price is
one seek for each era that a page crosses. That tree never compares its manifest's checksum, so the index does.

## A replica that lacks something

It first said "too old", which is final and was wrong, since the venue had the fate. Saying "unavailable" was safe, but the audit
then saw retries refused with no fault to excuse it. The gateway now asks the other replicas in turn (c0ab268). It keeps links to
four, and the fault model allows three bad disks.

## Sizes, and a run under faults

For the mix of `calm`, with 74 random bits in each key. `tidewater verify` prints the input's figures for any archive.

| piece | holds | written | bytes a message |
|---|---|---|---|
| `input` | What the engine was given, and the DAG that ordered it | Before any snapshot that covers it | 21.3, and 6.2 of DAG |
| `records` | The blocks | Afterwards, at low priority | 6.7 |
| `fates` | The block in which each key past its deadline ran | Likewise | 2.5 |
| `index/` | Each account's fills, orders and ledger. It is made again if it is deleted or damaged | Likewise | 19 |

`workloads/record.toml` says how to make the run.
On 12 machines of 8 cores, all seven archives and the store's then replayed 194 million messages to the live header, and
60,001 balances equalled their ledgers. Those machines carried about 900,000 a second in the heavy minute, missing `late`,
`stalled` and `wrongly_throttled`, and its records were whole three minutes later. The replica that lost its disk fetched its archive at about 15 MB/s.


## Its share of the burst's tail

In turn on an idle machine, the burst's cancel p99 was 41.8, 48.7 and 43.3 ms on 4add15c, and 110.5, 56.3 and 40.6 with archiving and the index taken out. The medians
of the p50 were 31.1 and 31.5. So no cost shows, but three runs cannot resolve 5% of a p99. A replica took 1.23 cores against 1.06.
