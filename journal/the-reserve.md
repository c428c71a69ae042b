# Making the reserve last

## The problem

With nearly full disks the engine rejects orders, but the archive has taken them by then. Under 40,000 orders a second it grew
by 0.51 MB a second, as before, until every primary exited. Cancels of nothing, an index that had rested, a span's scratch files
and the log of a worker with no primary could each do the same.

## Clients

| option | why not |
|---|---|
| Workers decline orders as unavailable | A gateway takes that for a sick worker, and moves its cancels too |
| The leader commits a low capacity | Unused budgets go to other classes, so it would also hold back the cancels that everybody sends just then |
| A flag in the heartbeat, and gateways refuse every order | Release 0.4.0 closes a link on a longer message. And no trader would be told the cause |
| **Gateways thin orders, and executors then limit all** | Chosen. Neither needs a new message |

A gateway learns of full disks from the outcomes that it passes on. It lets five orders a second through for each holder, so a
quiet trader is always told `DisksFull`, and the state ends 0.75 s after the last such outcome.

That bounds nothing against cancels, mass quotes or many holders. So each executor allows enough bytes to cancel every order that
rested, and 50,000 messages more. Then it gives its workers a capacity of 1,000 a second, which they share out as always.

With orders refused, snapshots lose their keys and shrink. That freed enough to reopen the venue every ten seconds, and the
archive still grew by 0.30 MB a second. So that room does not count, and it grows by 0.06.

Empty blocks still take room, about 0.05 MB a second in the same test. So the reserve lasts for hours, and not for ever.

## The node's own writers

| writer | with no room |
|---|---|
| An index that is far behind | Rests once a quarter of the reserve is gone. Peers answer for it |
| The sort of a span's rows | Spills into the store. Memory would not hold a busy span, and only a span frees the disk |
| The cache | Gives up its files, and keeps 32 MiB in memory |
| Fetching old blocks | Waits for the next spans |
| A worker with no primary | Drops its peers' batches, and fetches them later |

A worker that has not spoken since its primary's restart could have counted as full. Four dead workers of different shards would
then have stopped trading on empty disks. So its last word is stored.
