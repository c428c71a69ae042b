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

## Why the rate falls, and stays down

On some hosts 0.4.0 held 800,000 a second for 20 s, and then carried far less. I expected a loop, and found none. **Those hosts can only
just carry the load, and throttling relieves the executors very little.** That is not mended. These are single runs of 722602e5, with every
node's metrics read each second. None was checked.

| host | data | thousands executed a second | executors busy, % | machine idle, % |
|---|---|---|---|---|
| Fast | In memory | 780 to 831 | 63 to 80 | 15 to 20 |
| Slow, just started | On disk | 463 to 600 | 79 to 93 | 2 to 5 |
| Slow | In memory | 791; then 577 to 750 for 16 s; then all that was offered | 96; 89 to 94; 80 to 97 | 5 to 11 |
| Slow | On disk | 784; then 630 to 756 to the end | 84 to 95 | 3 to 5 |

Until a backlog stands, everything is admitted, even with executors that are 96% busy. After one, the leader admits nine tenths of their
speed. But the speed falls with the rate: the slow host's executors were 93% busy at 608,000, and 83% at 802,000. My guess is that
makers' messages, which are throttled first, are the cheapest, since their rows are in the cache. I did not measure that.

| guess | what I saw |
|---|---|
| An overload sustains itself | On the fast host, 64 busy loops for 3 s took the capacity down to 68,000. The full rate was back about 4 s after them |
| Throttles cost more than messages | The ledger had 3% of an executor's samples in that recovery. The five largest functions were the same as with no throttling |
| Clients log in again and again | On the slow host, at most 6,000 a second while it throttled. But on the fast one a gateway is judged slow every 5 to 8 s, and its clients leave and come back, at up to 34,000 logins a second |
| The disk | It took 240 to 550 MB/s. A write took 0.3 to 0.5 ms, and the rate stayed as it was when that rose to 2 ms |
| Fresh memory | In a machine's first run, touching it took up to 3.5 cores. In later runs it mostly took 0.1 |

The fall to 330,000 on an idle host did not recur, and I did not try `saturated`. Beside other programs that took about half of the fast host,
the venue carried 195,000 to 440,000.

What is left, in order:

1. A cheaper message at this size. The largest parts of an executor are `Stakes::follow` with 15%, and `decide` and `vet` with 10% each.
2. A capacity that is given back when lowering it has not made the executors less busy.
3. A longer probation for a gateway that is slow again as soon as its clients return.

## A run that seemed stuck

`sustained`, cut to 15 s, was slow after its load, and not stuck. In three runs, reading the blocks again took 14 to 15 s. Then 50 to 60 s went
on some 7,000 certificates, which give the stale fills by arrival. A run with still more to search asks for none, and so ends sooner.

By reading, each certificate unpacked the entries of a block five times or more, and needs them once. For the rest the block's outline
would do. The gain from that is not measured: the one run with it asked for none.
