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

The backlog counts from 512 MiB, where records used to be given up, so no load is throttled that lost none before. It reaches 450 ms after another 128 MiB, and goes no higher. That is over the 400 ms at which even a
usual load is cut at once, and under the 500 at which the rule would go below 100,000 a second. Records are given up at 1 GiB.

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

**The aim of less CPU was missed.** Packing takes 0.4 s a snapshot, or 0.15 cores for seven replicas. Half the bytes, and a key's row written in one move, give back only part of that.
Pieces stay at 256 KiB, since a log's sync queues behind each one.
