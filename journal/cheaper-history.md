# The past at any load

## The problem

Records, fates and the index cost each replica more than its executor did, so above 300,000 messages a second they
[waited](the-archive.md). While such a load lasted, no fill or withdrawal could be read. The target is 800,000.

## Once, or seven times

The plan was to make them once. None of the first three ways was built, so their figures are estimates.

| way | why not, or why |
|---|---|
| Only followers make them | A venue with no follower could pay no withdrawal |
| Two replicas make them under load | Reads would outlive one failure, where trading outlives three. A stand-in would first replay all of the busy hour, and every gateway would need links to those two |
| Replicas take turns, and copy records and fates | A copy is about 40 ns, and passes through two trading threads. With no store, each disk must take the bytes anyway. The index, which costs most, cannot be copied |
| **Each makes them, for less** | It deletes the threshold. But seven replicas on one machine pay seven times |

They can be made once when the index is in [spans](history-in-the-store.md).

## What each change gained

`cargo bench -p tidewater-archivist -- FOLDER`, on the archives that the executor's benchmark left when it was given random keys:
40 s of `calm` and 14 s of `peak-hour`. A sixth and a quarter of their messages are the set-up, and no entry has an attempt.
The machine's load was 40 to 150 on 32 cores, so one binary varied by half. Old and new ran in turn. Figures are ns of CPU a message, best to
worst, and then bytes.

| `peak-hour` | before | after | bytes |
|---|---|---|---|
| Input | 71 to 145 | 60 to 63 | 19.9 |
| Records | 151 to 319 | 95 to 102 | 3.9, then 3.6 |
| Fates | 129 to 224 | 100 to 113 | 2.4 |
| Index | 1,345 to 1,657 | 497 to 546 | 22.2, then 14.2 |

| `calm` | before | after | bytes |
|---|---|---|---|
| Input | 148 to 214 | 138 to 179 | 20.2 |
| Records | 168 to 270 | 153 to 215 | 5.5, then 5.2 |
| Fates | 122 to 186 | 96 to 112 | 2.5 |
| Index | 741 to 1,007 | 374 to 515 | 22.3, then 15.7 |

- **Input:** columns are turned sixteen by sixteen. In `calm` that gain is within the noise, and the roofline of 30 ns is far off.
- **Records:** an entry is sought where the last one ended, and only those that run out of turn are hashed.
- **Fates:** a bucket is filled at once, with one table of bits in place of a search.
- **The index** paid its store for a key with nearly every message, since most accounts send one or two between its writes. Accounts now share
  the lists of orders. With 1,024 lists and a written-out decoder of records it took 659 to 808 ns in `peak-hour`. With 256, and the table of
  accounts read in a loop of its own, it took the above. An order that is simply cancelled keeps a hash and a time, in 9 or 10 bytes for 20.

A page of orders now scans its list's other accounts too. That was not timed. Fills, the ledger and mass quotes still have a key each.
By these figures, seven replicas spend about four cores on derived data at 800,000 a second, at low priority, where they spent none.

## What failed

- I expected zstd's search for matches to be most of the input's cost. Making it skip (`targetLength` 8 to 1,000) saved no time that showed, and cost up to
  2.5 bytes a message.
- The first tiles zipped a range with an array of vectors. That call was not inlined, and took 9% of the whole profile.
- I expected 25 ns for the shared lists, and first got 180. Nearly all was cache misses.

## The old index

Its lists are still read, before the new ones, so its folder is only renamed. Making it again would have hidden all fills for 8 hours for each day of history.
