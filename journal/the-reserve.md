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
| Gateways refuse every order | A retry would not get the outcome of its first copy |
| Gateways infer full disks from outcomes, and refuse most orders as `unavailable` | Tried. Traders who only cancel bring no such outcome about, and the SDKs leave a gateway that says `unavailable` |
| Executors allow enough bytes to cancel every order, and then a trickle | Tried. [Rejected orders used that up](bugs/history/full-disks-hurt-cancels.md) |
| **Gateways thin orders, and executors give credit for orders that go** | Chosen |

Executors tell gateways of full disks, by a message that waits for `finalize`. A gateway lets five orders a second through for each
holder, so a quiet trader is told `DisksFull`. It looks the rest up, and refuses those that have not run.

That bounds nothing against cancels, mass quotes or many holders. So each batch spends an executor's credit. Time earns 1,000
messages a second, and each order that leaves a book earns two. Workers get the capacity that would spend the credit in 0.1 s, with
nine tenths for cancels. So real cancels raise it themselves, and all that they can ever earn is bounded by the orders that rest.

With orders refused, snapshots lose their keys and shrink. That freed enough to reopen the venue every ten seconds, and the
archive still grew by 0.30 MB a second. So that room does not count, and it grows by 0.06.

Empty blocks still take room, about 0.05 MB a second in the same test. So the reserve lasts for hours, and not for ever.

## A crowd

A low capacity [did not bind quiet holders](bugs/history/quiet-holders-used-the-reserve.md), since each keeps its floor. A worker cannot tell a cancel of nothing from a real one, so some rule must choose
1,000 a second from as many as 550,000 holders. Only the last of these was built.

| option | why not |
|---|---|
| Suspend the floors | A holder's row lasts 0.8 s, so each message of a quiet holder would still be its first |
| Pass copies by lot | With 150,000 a second offered, one real cancel would need 150 tries |
| One message for each holder in each round | The first round lets the whole crowd in at once, and a maker could never send two cancels together |
| A bucket at each worker, with a seventh of the rate | A venue whose clients use one gateway would get a seventh |
| **Each offered copy earns its part of the budget, and a holder may overdraw by less the more it has lately had** | Chosen |

The workers' earnings add up to the budget wherever the copies come, since each knows what the whole venue is offered. The depth of the overdraft falls with the logarithm of what the holder has passed, which
fades over a minute. So one rule ranks twenty makers that pass 50 a second each, and a crowd whose turns are nine minutes apart. Each class has its own account, so a rejected order does not use up a holder's turn to cancel.

A cancel that removes an order raises the capacity for everybody, but does not give its own holder its turn back. That would need the engine to tell workers whose cancels were real.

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
