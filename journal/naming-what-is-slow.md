# Naming what is slow

**The problem.** In a trial as a new operator, 15 ms more on four replicas' syncs took cancels' p99 from 32 to 74 ms, and `status` showed every
lane as `ok`. The [stages](stage-timings.md) since say in which step the time goes, but not whose fault it is: a slow disk lengthens `vote` at every replica.

## Choices

Only the chosen options were built. The others fell on reading the code, so they have no numbers.

| question | not chosen | chosen |
|---|---|---|
| What to judge | The stage that has grown. That needs a baseline, and blames those who wait | Each part by a measure of its own, against a fixed limit. It is then also named while the venue hides it |
| Against what | The other nodes. Four slow disks of seven are then the norm | Fixed limits, and the host list's round trips |
| Where the window is kept | In `status`, which would then take 5 s and not 0.3 | In each node's admin task, from statuses that are asked for anyway. `/status` adds each counter's rise over 4 to 9 s |
| Syncs | The log's own figure, which steers the leader and is rounded down to 8 ms | A histogram on the disk's thread, counted after it has woken the node |
| Links | The gauges that steer sending, which are read only for some links, and only while they have a queue | `TCP_INFO`, when a status is asked for |
| Stalls | The three measures that gateways, workers and primaries each steer by | One in the driver for all roles: a wake-up that is late, or time in a turn without CPU |

Lost packets are two counters, sent again and duplicates, because their difference can fall, which Prometheus takes for a restart.

## How soon a fault is named

From the planting until `status --json` named it, on real processes with one maker trading. The loss is 3% of one primary's packets, dropped by the kernel.
Each is one run of a development build on 32 cores.

| the machine | disk +15 ms | gateway stopped by turns | loss | +60 ms on a replica's links | nothing named again |
|---|---|---|---|---|---|
| 11 cores in other use, 0.5% stolen | 1.4 s | 1.0 s | 0.9 s | 0.5 s | 4.1 s |
| About 300 runnable threads | 2.4 s | 1.8 s | 1.2 s | Not timed | Not reached |
| The same, with every node stalling for about half of the time | 4.4 s | 16.0 s | 11.0 s | 8.0 s | Never: the stalls were real |

An executor that got a sliver of a core was named as full after 9.7 s, with about 400 runnable threads. An executor that a flood fills on a core of its own was not tried.

At 10,000 messages a second on `continental`, beside the first of those runs, six looks of nine named nothing. The first three named stalls of 0.2 to 0.3 s, and two of them an executor's backlog.
Clients saw trouble in that run too: their p99 was 292 ms, with a median of 31.

## Cost

At 10,000 messages a second, with `status` run every few seconds, `perf` put 6 of 15,513 samples of the nodes in the new functions and in building a status. That leaves out inlined lines,
and two system calls a link for each status. The hot path gains one reading of the clock a turn, and two a sync.

## Wrong guesses

- **That a test can wait for a venue to be healthy.** With 500 runnable threads it was not, for 180 s, and `status` was right to say so. On a machine with more runnable
  threads than cores, the test now allows findings that a shortage of CPU explains. It never allows a disk or a link.
- **That a late watermark is a late seal.** An idle venue named "5 blocks waited 54 ms each", though its blocks last 100 ms anyway. The waits must now take a fifth of the time.
- **That the first 200 events of an account are the useful ones.** For the demo's maker they ended before the time that was asked for. `trace` keeps the nearest.

## What it cannot tell

The limits are reasoned from the manual's advice and from calm runs, and were not tuned on real hosts. A round trip must grow by over 45 ms, since TCP's figure includes
delayed acknowledgements. The dashboard's queries ran against Prometheus, but the file was never opened in Grafana.
