# A venue that is too slow for its load

## The problem

Such a venue must still refuse the excess, and serve quiet senders on time. It does so if the operator's ceiling is one that the machines carry, or if
the executors are the limit and run well over 100,000 a second. **It does not if the workers are the limit, or the executors are slower.**

## The large workloads, under a ceiling that the machine carries

These are single runs of copies, on 32 cores. Each has a lower `capacity` and no floor, most are shorter, and makers are not marked `served`.

| workload | ceiling | seconds | result | quiet cancels' worst p99 of a second, ms | stolen, % |
|---|---|---|---|---|---|
| `big-burst` | 500,000 | 12 | Passed | 72 | 0.3 |
| `crash-closers` | 500,000 | 8 | Passed | 237 | 0.5 |
| `sustained` | 350,000 | 8 | Passed | 75 | 4.3 |
| `sustained-3m` | 350,000 | 8 | Passed | 90 | 2.7 |
| `overrun` | 300,000 | 11 | `unfair` 13. Those that I read reach past the flood's end | 70 | 10.0 |
| `connections` | 500,000 | 8 | `late` 31,021, all as counted at the client | 2,507 | 1.8 |
| The same, with `failover = false` for quiet senders and owners | 500,000 | 8 | Passed | 133 | 1.0 |
| `peak-hour`, beside other load | 250,000 | 12 | Not carried: about 140,000 ran a second, and all four promises broke | 21,365 | 0.7 |
| `peak-hour`, alone, with disks in memory | 500,000 | 14 | Passed | 92 | 1.5 |
| `peak-hour-restart`, the same, with its kill at 6.5 s | 500,000 | 26 | Passed. The replica was ready 10 s after its start | 106 | 0.6 |

- `connections` is a herd. After a burst of 200 ms, workers judged 8 of 15 gateways slow, and clients were logging in elsewhere for 4 s.
- In `peak-hour` the quiet holders alone send 155,000 a second. Most of that is within its share at any capacity, so slower executors only fall behind.

## The rate halves once throttling begins

In `saturated` the executors ran 857,000 a second just before, and about 420,000 after. They were 90 to 100% busy in both, so the finder was not
holding them back: each message cost more. I did not find why, since both profiles were of a crowded machine.

That is not so on every host, and the fixes since release 0.4.0 did not bring it. These runs had their disks in memory, and up to 3% stolen.

| `saturated` | release 0.4.0 | with those fixes |
|---|---|---|
| Alone | About 900,000 a second, and `late` 101 | All 1,580,000 a second in both runs, with no breach. They exit 1, since nobody was throttled |
| Beside a release build | About 290,000, with `unfair` 76, `wrongly_throttled` 149, `late` 88 and a stall | About 300,000 while the build ran, with `unfair` 65 and `wrongly_throttled` 174 |

The `unfair` cases that were printed are the venue's, for admitting less than the file's floor of 480,000. One earlier run had 317, which is more than there are windows, so
holders' shares were uneven in it too. That did not recur, and its cause is unknown.

Alone on that host, `tenfold` passed its one run, at a capacity of 770,000 to 920,000. Quiet cancels' p99 was 245 ms in the flood's first second, against 28.

## Workers that are full

The simulator's workers can now take time for each byte that they read. That showed what a quarter of `peak-hour` had shown on three busy cores.
Two loops are gone: [workers saw no demand](bugs/admission/full-workers-saw-no-demand.md), and
[leaders kept handing over](bugs/ordering/leaders-kept-handing-over.md). The venue still does not settle while such a flood lasts.

Below, workers read 2 MB/s and are offered 700,000 a second for 8 s. Each row is one seed, and small changes move the counts a lot. None was kept.

| also tried | `wrongly_throttled` | `late` |
|---|---|---|
| Nothing | 6,324 | 15,225 |
| A: rations for shares under 300 a second, and a late worker takes in all its peers' reports | 13,272 | 6,017 |
| A, and gateways never leave a slow worker | 2,890 | 14,391 |
| B: a ration lasts until its worker answers, and the finder's trial begins again once throttling does | 13,697 | 3,622 |
| A and B | 13,991 | 3,363 |
| A and B, and gateways never leave a slow worker | 1,307 | 9,706 |

Only staying put helped, and failover forbids that. Gateways crowd on to a few workers, and send all their copies again at each move. The fourth best
worker then seems idle, so the figure rises. The next thing to try is a bound on what a gateway has in flight at a worker, with quiet connections first.

## Executors that run under 100,000 a second

At 60,000, offered 150,000, quiet cancels' p99 is about 1.1 s for 2 s, and then settles at 120 ms. Workers pace nothing under 250,000, and the finder
stays at 100,000 until the backlog is 0.5 s. Both protect a normal day on a busy host. I did not try lowering them.
