# Ten times the venue

## The problem

In `peak-hour` 0.3.0 fell from 450,000 messages a second to 150,000, and stayed there. Over half of an executor's thread was
checking logins again. **The workload is still not met.**

## Reactions to slowness that added load

| when an executor was slow | its cost | now |
|---|---|---|
| A gateway turned to another, and had all its logins checked | 80,000 look-ups | Logouts have numbers. It sends one number |
| The next executor sent it all the details and refusals that it kept | Up to 10 MB | They come with the look-ups, for those keys, once on a link |
| A gateway probed for a key | A search of up to 131,072 of those | An index |

A ring of recent logouts in memory would need no state, but an executor that had just restarted would have to send every key that
ever ended. So each logout is a row.

The simulator's executors can now take time, for entries and for each byte that a gateway asks (`story::recovery`). At two thirds busy,
after a second of overload, the cancel p99 is 26 ms again within 2.5 s. With a look-up of all logins planted at each change of executor,
two of its three stories still had 89 and 209 ms after 4 s.

**One loop may be left.** In the four runs below that fell to nearly nothing, the clients' dialling and the gateways' checks of
signatures took a core or more each, and under half a core in the other two. Clients that leave a slow gateway log all their senders in
at the next. I have not shown whether that is a cause or only a sign. The story's clients do not fail over.

## The engine is the limit

Alone, on a loaded machine, the executor took 2,700 ns for an entry of `peak-hour`, where the rate allows 1,250. A miss of the cache cost
250 to 320 ns there, a prefetched line 12, and a fresh huge page 1 to 3.5 ms. Two costs grew with the venue. Neither change was timed alone.

- A fixed 524,288 idle stakes and positions were kept, of over four million in use. Opening and dropping them was about a quarter of the
  profile. Eight for each account are now kept.
- Any grant that ended made every stake look its own up again. Now those of one account in 512 do.

A crash is not mended. With 75,000 accounts bankrupt in 1,000 markets and a tenth of the traffic, the longest commit took 113 ms, against
55 in `crash`. A block's steps are bounded, but nothing prefetches the accounts that they read.

## A second thread for the links

The kernel was only 5% of a full executor's thread, so I expected little. A thread that always held the links would add two wake-ups to each
calm commit. So the executor lends them to a *courier* once it is busy for half of 100 ms, and takes them back below 30%.

The first 12 s of `peak-hour`, in turn, with one build. The host withheld 6 to 22% of the cores' time, more of it in the runs without the
courier. Each run was stopped before the checker ended, so there is no latency and no verdict.

| outcomes a second, in thousands | in the first second | in the twelfth | time withheld, % |
|---|---|---|---|
| The executor keeps its links | 211, 219, 212 | 0.2, 0.4, 0.2 | 12, 16, 22 |
| **It lends them** | 507, 664, 594 | 154, 141, 5 | 10, 6, 12 |

A courier took a tenth of a core at most, which cannot explain so large a gap, and the host may explain part of it. In `calm`, on a quiet host, the p99 was 30.1, 29.5
and 29.6 ms with it, and 35.7, 29.9 and 29.7 before. Queries and the gathering of notices stay on the engine's thread.

## Catching up

In a copy of `catch-up` with its first kill alone, the replica was ready 1.6 and 1.5 s after its start. The second run was checked, and exits 0.
The whole file ran once, with six times as many busy threads as cores. No replica was then ready in time, and no safety promise broke.
`peak-hour-restart` has not been run. A replica starts up to 25 s behind there, so it needs an executor of 1.4 times the load.

## A smaller reserve of memory, undone

In `calm` a worker had written to 93 of its 212 MB of heap, and a primary to 450 of 604. The rest is the [reserve](page-faults.md). I counted the
heap's holes as part of it, and followed the allocator's chunks, which are not aligned as the reserve assumes.

| | a replica in `calm`, MB, in turn | most faults of an executor; a worker, in one burst on a loaded machine |
|---|---|---|
| **Whole chunks beyond the heap** | 985, 918, 917 | 2; 1 |
| Holes count | 830, 863, 897 | 7; 10 |

It does not reach 700 MB, and costs the burst, so it is undone. A replica took 1.1 to 1.2 cores in both. Of those the executor has 0.32, the
worker 0.29, the disks' threads 0.26 and the primary 0.22.
