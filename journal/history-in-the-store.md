# History in the store, and disks as caches

This is the plan for all of it. The table at the end says which steps are built. The rest is reasoned, and untried.

## The problem

The record was safe, and could not grow. On 0.3.0:

| what | measured |
|---|---|
| A message with a random key | 56 bytes on each of seven disks: input 25.8, records 7.8, fates 2.5, index 20.1 |
| Above 300,000 messages a second | No fill or withdrawal could be read |
| A cold start | 2.5 s with a day's files, and 52 s with a week's |
| An empty replica | Fetched at 18 MB/s, and indexed 260,000 messages a second. A year would take months |
| Blocks that only the store had | Were not served. After seven new disks their fills were gone too |

Three things cause all of these. Each node holds its own cut of everything. A piece's name does not say whose history it
is, so nothing in the store can be used unread. And the index is one tree that only its maker can use.

## Names

A piece is called `KIND-FIRST-END-HASH`. `FIRST` is a whole height, with its epoch, and no piece spans two epochs.
`HASH` is 16 hex digits of its last block's header. A piece of fates is named by the blocks that retired its keys, and then
by the keys' times. So a fork cuts fates as it cuts blocks, and nobody guesses from times which are undone.

A piece is of a chain exactly if the chain has that header. The state already records where each epoch ended. With the hash
of each end too, it names the last piece of every epoch, whose first header names the piece before, and so on. A
*span's* manifest, below, lists those hashes, so one small read vouches for a thousand pieces.

No two histories then share a name, so nothing is ever moved out of the way:

| goes | since |
|---|---|
| `undone-`, `abandoned-`, `attempt-N-` | A file of another history is simply not listed by the chain |
| `discarded-epoch-N/` for pieces, and taking them back | They stay where they are. Logs are still set aside |
| `unknown-`, `damaged-` | A copy that fails its checksums is replaced. The version goes into the name |
| `fork.rs`, `epochs/`, `repair/{attempt,chain}.rs` | They work out from content what the name now says |

An epoch's random tag alone would be shorter, and would need no manifest. It cannot tell apart two histories of epoch 0, as
after an upgrade that was undone, nor any from before 0.4.0.

**Old pieces keep their bytes.** A part's checksum covers the old name, which the new one gives. One walk from the newest
snapshot, by each piece's first parent hash, reads two headers a piece and renames those that it reaches. It runs while the node
trades, and a kill loses only its place. Across a gap it needs today's rules, which therefore move to the `upgrade` crate. A
store cannot rename, so there a manifest gives each old piece's old path.

## Spans

A **span** is 65,536 blocks by number, about half an hour, or less where an epoch ends. Its bounds are the same on every node,
which pieces' are not. When it is over, one node writes to the store:

1. Its pieces, if the store lacks them, joined into files of 64 MB.
2. Its **index**: the lists in order of key, in pages of 32 KiB that are compressed by column, with a two-level directory.
3. Its **manifest**: each file's name and length, the first and last times, and the state that the index carries on: open candles and
   waiting amendments.

The turn goes by the span's number, and passes to the next replica after a wait, as uploads do today. So the store's derived data is made once.
Two that both do it write the same index, since it is a function of the blocks. A node gives a span up only once it has read all of that back.

A page must not ask 17,000 spans a year whether an account did anything. Each 64 spans get a **summary**, with a 64-bit mask for each list,
and each 64 summaries another. A cold page then takes two requests at each of three levels, and three for each span that has rows.
Pages may be short, so one ends after eight spans. An order's late changes are a list like any other, and are found the same way.

## The disk

A node keeps the open span as today, with the index in its tree, and any span that it has not read back. All else goes
through one cache of `cache_mb`, in stretches of 256 KiB, behind the `Files` trait that readers already use. Reads of the
store have threads of their own and never hold the index's lock, so a store that hangs costs only old reads, which say
`unavailable`. With no store, finished spans stay on the disk, and peers copy them, index and all.

A start, an empty replica and a restore then need a snapshot, the open span's pieces and the newest manifest. The catalog
in memory holds spans, and not 44 million pieces a year.

The tree of 0.3.0 serves the old blocks until one node has written their spans. It does so from the tree's rows, by era, so
rows whose blocks were discarded survive.

## Bytes

| in `calm`, with random keys | now | planned | how |
|---|---|---|---|
| Entries | 20 | 16 | A cancel names its order by its place in the span, in place of 9 random bytes |
| Attempts, new in 0.4.0 | Not measured | 0.3 | Serials as differences |
| The DAG | 6 | 5 | See [the-archive.md](the-archive.md) |
| Records | 5.5 | 5.5 | |
| Fates | 2.5 | 2.5 | |
| Index: orders | 9 | 3 | See below |
| Index: fills and the ledger | 7 | 4 | By column, in place of LZ4 |

The index's two rows are estimates of a measured sum. That gives 36, within the 40 that is needed. The aim of 25 would take records that are made
again by replay.

An order that never fills needs only the block that placed it, and when and how it ended. The live index names it by a 64-bit hash,
since it keeps no table of live orders. A finished span knows both ends of nearly every order, so it can file the end under the order's
place among its account's, in about two bytes.

## Steps

| step | state |
|---|---|
| Derived data keeps up at any load | Built: [cheaper-history.md](cheaper-history.md) |
| A start lists only the newest pieces | Built, below |
| Credentials are renewed | Built |
| Names | Next, since all that follows trusts them |
| Manifests, reads through the store, and the cache | |
| The index in spans, and summaries | |
| A restore from a snapshot alone | |
| Smaller spans | |

## A start that does not list the archive

A start listed one flat folder ten times. One listing would only have put the trouble off, and a file of the catalog would be a
second truth to keep right through crashes and copies by hand. So the folder keeps the newest 512 pieces of each kind, and the rest move to
subfolders under the same names. A piece moves one way only, so a reader that looks in that order needs no lock. That move is also the
migration: each rename is whole.

The node lists the subfolders while it trades. Until then it must not take what it has not seen for missing. It fetches and discards
nothing, and is silent to a peer that asks for old pieces, since three denials would make that peer say `too_old`. It lists all first if the
newest pieces do not reach back to its snapshot, or if any is of another history.

With 120,000 more pieces in each of seven folders, a cold start took 0.4 s twice, where a new venue's took 0.3 and 0.3.0's 2.5. But the first, which
moved them, took 29.5 s, with all seven on one file system and a load of over 100. That move should not hold up a start, and still does.

Three things still grow, until there are spans: the catalog in memory, one kept snapshot an hour in the folder itself, and the listing that the
first block of a new epoch waits for.
