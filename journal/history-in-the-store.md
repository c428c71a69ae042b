# History in the store, and disks as caches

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

## Spans

A **span** is 16,384 blocks. Its manifest is named by its last block's height and hash, so a node finds it from its own header, with no
listing, and no other history has that name. It names the store's pieces where they lie, and the span's index. Eight spans get a summary,
which says which of them have each list, and so do eight summaries. A node keeps only the newest span's name.

| choice | what else was considered |
|---|---|
| The manifest points at the pieces that were uploaded anyway | Joining them into large files would upload all twice, and delete from the record |
| The maker indexes the store's pieces | Copying its own index would be cheaper. But this is also the read-back, the check of the chain and the migration |
| The index's progress is a row of each span | So the next maker and an empty replica go on from it with the code of a restart |
| A node's own index has a tree for each span | One tree could not drop old rows without rewriting the rest |
| A reader fails on a miss, and runs again after the fetch | Blocking would hold the index's lock while the store hangs. An asynchronous index was a rewrite |
| Summaries of 8 | With 64, a quiet account's first page would look in up to 145 roots at a year |
| The last maker goes on, and others wait by rank | Turns by span gain nothing, since each span needs the one before |

## Age

Generated in virtual time with two executors, a store in memory, spans of 16 empty blocks and one run each. At the default length, as many spans take a day,
ten days and three months.

| spans | 200 | 2,000 | 20,000 |
|---|---|---|---|
| Files on the disk | 9 | 10 | 9 |
| Requests for a cold page of the first fills | 16 | 27 | 31 |
| The same page, warm, ms | 0.6 | 1.0 | 1.0 |
| An empty replica is whole after, virtual ms | 550 | 550 | 550 |
| Pieces that it fetched | 7 | 6 | 7 |
| A start and its first 2 s, ms of real time | 33 | 77 | 205 |

The last row still grows, since the store's pieces of the last 200,000 blocks are listed, which no start waits for. Only the last column
is past that bound. Its snapshots, one in 40 minutes, are all listed.

With real processes and SeaweedFS, at a load of 60 to 90 on 32 cores, from a folder of 0.3.0, once each:

| spans of 16 blocks | cold start | empty replica | `backup --recent`, restore and start | 100 old fills by the command line, cold and warm |
|---|---|---|---|---|
| 64 | 0.4 s | 0.7 s | 3.8 s | 0.24 s with 131 requests, and 0.09 s |
| 200 | 0.2 s | 0.8 s | 2.2 s | 0.35 s with 133, and 0.10 s |

A third size did not grow within the script's limit. So a restore has been timed over only a threefold age.

## Bytes

The last third of 25 s of `calm` on a real venue, whose generator gave each key 74 random bits, by `cargo bench -p tidewater-archivist`.

| bytes a message | |
|---|---|
| Input, with its DAG | 27.0 |
| Records | 6.4 |
| Fates | 2.4 |
| Index: 17.8 on a node, and in a span | 8.8 |
| **In the store. The target of 40 is missed** | **44.6** |

- An order's ending keeps two or three bytes of its hash, in place of eight, where the maker sees no other order with those. It was not measured alone.
- Fills and trades by column save 0.5.
- Storing a column's differences saves 0.3 in spans. It would save 0.8 in pieces, where it is off.
- By estimate, the key that a cancel names costs 6. Pointing at its order would make one block's decoding need hundreds of others.
- The SDKs count up within a millisecond, which a codec that knew senders could use. Nothing does yet.

## What went wrong

All but the last were found by tests of an archive with gaps, or of a damaged store.

| case | cause |
|---|---|
| A replica that had discarded less lost its extra blocks from sight | It made a second chain of spans, with other bounds. It now looks for the first, and adds its pieces to it |
| Replicas that discard left out what an archive follower had | They called it gone before the follower's turn to upload. The cluster file now says that there is one |
| After a lost store was given up, pages lacked rows and did not say so | The index trusted that spans never lack what it had left to them. It now compares holes before it reads any |
| Neighbouring manifests came back without fates | Their bounds were guessed, where a summary had them |
| A damaged piece stayed so | Peers were not asked |
| An empty replica would have listed the whole store | It began before it knew the venue's age |

## What is left, in order

1. Pieces are still named by number alone, so `fork.rs`, `epochs/`, `repair/{attempt,chain}.rs` and the six prefixes remain. Spans confine
   them to the open span, to a venue with no store, and to `verify`, `export` and a whole `backup`. Those three should read manifests first.
2. With no store there are no spans, so a new disk still fetches and indexes everything.
3. Nothing scrubs old spans. Damage is found when it is read, and damaged records are not made again by replay.
4. Blocks that turn up after their span was made are served, but not indexed.
5. One thread makes a span, and its index alone takes about 450 ns a message. Above a million or so a second, disks would grow until the load falls.
6. The day's figures need the store after each restart, since the cache is emptied.

## A start that does not list the archive

A start listed one flat folder ten times. One listing would only have put the trouble off, and a file of the catalog would be a
second truth to keep right through crashes and copies by hand. So the folder keeps the newest 512 pieces of each kind, and the rest move to
subfolders under the same names. A piece moves one way only, so a reader that looks in that order needs no lock. That move is also the
migration: each rename is whole.

The node lists the subfolders while it trades. Until then it must not take what it has not seen for missing. It fetches and discards
nothing, and is silent to a peer that asks for old pieces, since three denials would make that peer say `too_old`. It lists all first if the
newest pieces do not reach back to its snapshot, or if any is of another history.

With 120,000 more pieces in each of seven folders, a cold start took 0.4 s twice, where a new venue's took 0.3 and 0.3.0's 2.5. But the first, which
moved them, took 29.5 s, with all seven on one file system and a load of over 100. They now [move in the background](bugs/history/start-waited-for-the-shelves.md).

## Corner cases

Replicas upload each piece within seconds, and some snapshots, under `PREFIX/venue-ID/epoch-N/`. Every `span_blocks` blocks make a
**span**, which one replica indexes into `spans/`. Each node then reads the span back, and removes it from its disk. An archive
from before there was a store goes the same way, oldest first, while the venue trades. Blocks that only an archive follower has
are waited for, until it uploads them.

Where the folder holds another history of the epoch, nodes leave that alone, and begin their files' names with `attempt-1-`. A stray
piece amid their own becomes `abandoned-NAME`.

`verify`, `export` and `backup --from` read the newest epoch's folder, and the older ones up to where it forked. The
store cannot tell a drill from the venue, so they must be told which epoch is the venue's:

| the newest epoch | is read if |
|---|---|
| Was begun by a restore | The cluster file in `--dir` names it, and the store has its first block |
| Was begun by a forced start since | It undid no stored block |
| Any | The path ends with `venue-ID/epoch-NNNN`, which leaves later ones out. If that epoch had several histories, add `/attempt-N` |
