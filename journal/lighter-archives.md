# Lighter archives

## The problem

At the peak, snapshots were the disk's largest writer: each of seven replicas wrote about 500 MB every 20 s, to one disk that [slows after 11 to 15 GB](where-the-peak-hour-goes.md).
The archives' threads took a tenth of the machine. When they fell behind, replicas gave records up, and admission never heard of it.

Input already had [a queue of its own](snapshots-and-the-archive.md), and large files already went past the page cache.

## Slowing down first

The rule for capacity has two inputs: the executors' backlog, and that of replication. An archive's backlog now counts as the second.

| option | verdict |
|---|---|
| Stop the executor while the archive is behind, as for input | A run takes some hundred milliseconds to write, and cancels would wait for it. One slow disk would also cost its replica's gateways a move |
| Report it as the executors' backlog | The pacer goes by that, and would hold heavy lanes for executors that are half idle. Their speed would also seem twice the load, so the cut would be small |
| **Report it as replication's** | That stage takes what is done during a backlog for its speed, which is right here. It goes by the fourth best replica, so three slow disks slow nobody |

The backlog counts from 512 MiB, where records used to be given up, so no load is throttled that lost none before. It is said to be 1 s after another 256 MiB, and goes no higher. At that the rule
admits 25,000 a second. Records are given up at 1 GiB.

Seven real replicas were offered 450,000 messages a second, with all their archives' background threads on one core beside two busy loops. Those then carried about 150,000. Each row is one run.

| build | what happened |
|---|---|
| Before | It admitted everything. From second 22 it gave up about 100 blocks a second, summed over the replicas |
| A backlog of 450 ms at most | It was cut to 180,000 in second 20, and still gave records up from second 48 |
| **Of 1 s at most** | It was cut to 64,000 within 4 s, and the backlog stopped at 750 MiB. Other work filled the machine, and the run ended 8 s later |

**The wrong guess** was to stay under the 500 ms that the rule calls severe. It then cuts a usual load only to two fifths, which was still too much.

## Snapshots by column

Three fifths of a snapshot at the peak are the keys of the last 12 s, in rows of 32 bytes. The engine now says where its rows end, and the file holds them in the archive's own [columns](cheaper-history.md), in chunks of 384 KiB.
It unpacks to the same bytes, so the engine reads it as before.

These figures are of the executor's benchmark on `peak-hour`, whose keys are random. That is the worst case: 14 bytes of each key's row cannot shrink. Times are the best of three for each chunk, on a busy machine.

| way | MB | ns a row | verdict |
|---|---|---|---|
| As before | 522 | | |
| **Columns, with zstd** | 261 | 30 | Chosen |
| Columns, with only the bits that vary in each 128 rows | 313 | About 12 | Only its size was computed. It would save 0.09 cores in all, for 18 MB/s more and a second codec |
| Find the rows' length from the bytes, with no help from the engine | | | Not built. Each bucket of keys shifts the columns, and at a normal load a chunk has several |
| Write only what has changed | | | Not built. Keys live for 12 s, and snapshots are 20 s apart |

| section | MB before | after |
|---|---|---|
| Keys | 308 | 167 |
| All the rest | 214 | 94 |

With keys that are counters, as `bench` makes them, real replicas' snapshots of 450,000 messages a second fell from 177 MB to 40.

**The aim of less CPU was missed.** Packing takes 0.4 s a snapshot, or 0.15 cores for seven replicas. Half the bytes, and a key's row written in one move, give back only part of that.
Loading one took 0.4 to 0.7 s longer, from memory. Pieces stay at 256 KiB, since a log's sync queues behind each one.

## Records, fates, input and the index

In a profile of `peak-hour`, these were the archives' shares of the whole machine.

| part | % |
|---|---|
| The index, on two replicas: filing, writing and merging | About 2.3 |
| zstd | 1.5 |
| Records, before they are compressed | 1.1 |
| Fates, likewise | 0.9 |
| Turning rows into columns | 0.6 |

Old and new ran side by side, twice, in the executor's benchmark. The machine was busy, and one build's figures differed by a third.

| change | samples, old to new | verdict |
|---|---|---|
| Fates are dealt to their parts by height alone, and one table of bits serves each part in turn | 942 to 764, and 946 to 690 | A fifth less, or about 0.05 cores |
| Records' XOR and the splitting of entries are inlined | 1,227 to 1,341, and 1,385 to 1,186 | Within the noise |
| The index reads records with no adapters | 9,239 to 9,916, and 7,031 to 5,971 | Within the noise |

**So the archive costs about what it did.** These were tried on pieces of that run, in a program of their own. Figures are ns and bytes for each row.

| the columns' codec | input | records | fates |
|---|---|---|---|
| As it is | 47, 21.6 | 32, 3.0 | 20, 2.5 |
| Huffman codes alone, for columns in which a quarter of the bytes change | 35, 21.6 | 25, 3.2 | 21, 2.5 |
| Huffman codes alone, for all | 33, 24.0 | 27, 3.5 | 23, 2.6 |
| No zstd for columns, which is the least that a quicker codec could take | 13 | 10 | 17 |
| A smaller hash table, no codes for short frames, and more columns taken for random | 38, 21.9 | 29, 3.0 | 16, 2.4 |

The second would save about 0.15 cores of 32. It needs a setting that zstd calls experimental, and was left out. What stands in the way is that seven replicas on one machine each do this work, and that the index pays
its store for a key with each account's fills. Both need other formats.

## Parked debtors

With 550,000 holders in debt, `Debtors::unpark` and `Parked::add` were over two fifths of the ledger's time. Each copy of a parked holder searched a tree, and then missed the cache three times in a row to leave its list.

- A row is now unparked only when its debt or weight changes, or it may become a flooder. A refused copy does neither.
- It names its list, and leaves by forgetting that name. The list skips it when its debts end.
- Lists are found by a hash table, and the tree is used only to make and end them.

Timed together and in turn with the old build, `debtors` took 0.92 and 0.94 of the time, with the same last block.

## An awake ledger that limits nobody

A cancel in a burst took 24 to 31% more CPU while the ledger was awake. Every copy went through the whole verdict, though its holder was far from its allowance.

| change | gain |
|---|---|
| A holder that owes under a fifth of its allowance is charged [by a shortcut](../crates/base/shares/src/shallow.rs), and a run of one sender's cancels loads its row once | `big-burst-awake` took 0.93, 0.91 and 0.89 of the CPU. `debtors` took 1.01 and 1.00 |
| The credit of a late copy is remembered for the next of the same age | Not timed, since no copy in the benchmark is late. It spares a binary search and a division |

**Being awake still costs such a cancel 15 to 24%,** or about 20 ns. The shortcut repeats a little of the verdict, so a test compares the two on 60 random histories.
