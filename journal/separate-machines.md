# Separate machines

Until now everything had run on loopback. The plan was 30 virtual machines, then 150, then 1,000. I got 33,
and later 50: requests for 55, for 35 and for 131 more were refused for lack of machines, and the two
additions that went through each came two short. So there is no run at 150 or 1,000, and no figure for 8
or 16 workers. Current figures are in docs/scale.md.

A rehearsal with 21 hosts on loopback addresses passed. One with 244, on eight busy cores at the lowest
priority, elected a leader 27 times or more and never finished set-up. I put that down to starvation, and did
not confirm it.

## A restarted replica never caught up

The first power cuts broke no safety promise, but replica 0 stayed about 3,800 anchors behind for as long as it
ran. After the last cold start it took 51 s to be ready, long after the load had ended.

My first guess was cold disk reads on a saturated worker. The clue against it was that the executor
advanced at almost exactly the venue's own speed, even when idle, and then ran the last 10,000 anchors in 3 s.

It read each lane ahead as far as the newest anchor named it. A worker's restart ends its lanes, so the
newest anchor did not name them at all, and the fallback was the next anchor's tip: one round trip for
each anchor. On loopback that is still many times faster than the venue. With a 2 ms link and a pace of 4 ms
it is not. `75d8731` looks for the last anchor that names the lane.

| same cuts, 80,000 a second | before, pace 4 ms | after, pace 5 ms |
|---|---|---|
| One replica is ready again | not before the next cut, 10 s later | 8 s |
| Three replicas | 10 s for one; two not before the next cut | 3, 3 and 11 s |
| The slowest after a cold start | 51 s | 7 s |
| `late` | 384,114 | 66,228 |
| `wrongly_throttled` | 149,953 | 0 |

Other changes landed between the two runs, and the second began each outage's excuse a second earlier, when the
machines froze. So the last two rows are not this fix's alone.

## The cost of a packet

In `calm` at a pace of 4 ms a one-core worker was 70 to 90% busy, and our process was only 15 to 20 of those
points. The rest was carrying packets. The only remedy that I used is a longer pace.

From reading, not from a measurement: every gateway heard from three workers of each shard every 10 ms,
which at 16 shards is 4,800 packets a second on an idle one-core gateway. `0437058` sends these every ten paces,
and at once on a change. It still grows with gateways times shards.

Slow start after idle was switched off by the shipped kernel settings in every run. I did not measure what
it would have cost.

The first gateway streamed every block to the checker as well as serving senders, so I added
`--spare-gateway`. A generator's slice still has senders in every region, which is why the load machines
had to be equally near to all three.

## What 100,000 seeds found

The simulator had passed 8,000 seeds with only service failures. A sweep of 100,800 on `ee84bd2` had 82 of those,
and 16 seeds that made no progress.

- **Nine: a worker was ready too soon.** One that lost its disk beside a running primary said so as soon as its
  lanes opened, still lacking batches that it had vouched for. The simulator believed it and destroyed
  three other replicas, and acknowledged messages were lost. An operator who follows the runbook would have
  done the same. Fixed in `738f554`.
- **Three: an executor waited for ever.** Its primary answered a stale request with a call for a snapshot and
  stopped sending. The executor had the anchors by then, and ignored the call. Fixed in `931ba74`.
- **Three: a cold start never ends.** Not fixed. In the one that I traced, an uncommitted anchor named batches
  that were only on two damaged disks. Those two primaries still held their votes for it, so theirs was the newest
  chain, and nobody else could ever vote for it. The cure is to drop a tail that provably did not commit. That
  changes the safety argument, and I would not do it without the model checker.
- One I did not diagnose.

Nearly any change reshuffles the seeds, so that these pass afterwards proves little. The evidence is a second sweep,
of 102,300 seeds on the code of `931ba74`: 82 service failures again, no safety failure, and one seed with no progress.
In 281083 several clocks were wrong while a replica was down, and afterwards every new key expired. It looks as if the
venue's clock, which never goes back, had leapt ahead. The endless cold start did not recur, but nothing has fixed it.

## A second attempt, on 101 machines

The first three requests, for 14, 7 and 2 machines, were refused for lack of machines. So were later ones for 134, 72 and
40 more. Four additions went through, each short, the last by 11 of 36. That made 114, of which 13 ran the soak. There is
still no run at 150 or 1,000, and 16 workers ran only two to a machine.

### Where the burst's 416 ms came from

Inside a one-core worker at normal load, perf gave 15% to the tunnel, 8% to the worker and 3% to its disk thread. Stolen time
rose with packets, to 25 or 30% on the busiest gateways and load machines. I read that as the host holding each machine to
its core, its own work for the packets included. Staying under that limit mattered more than anything in the protocol.

| `signal-burst`, one-core workers and gateways | pace, ms | quiet p99 in the burst |
|---|---|---|
| 4 workers, 18 gateways, 2 load machines | 4 | 271 |
| The same with CUBIC in place of BBR, and marks that wait 8 ms for clients | 4 | 255 |
| CUBIC | 7 | 197 |
| CUBIC, and marks that wait 10 ms | 10 | 164 |
| 33 gateways, CUBIC, marks that wait 8 ms | 8 | 250 |
| 27 gateways, 6 load machines, a memory reserve, BBR | 8 | 153 |
| The same with 8 workers | 8 | 126, and every promise held |

These are single runs, and most rows change several things. What I kept and dropped:

- **A memory reserve at longer paces** (`c9a52ab`). I had thought it useless there. An executor without one spent a fifth of
  its time clearing pages. It did not raise the ceiling that I could see: with four workers, 1,200,000 a second before at a
  pace of 6 ms, and 1,075,000 after at 8 ms with more gateways.
- **Two turns a pace in place of four.** Gateways went from 70% to 61% busy, and the p99 from 138 to 156. Dropped.
- **CUBIC, and a longer wait before a mark.** Neither showed a clear effect. Dropped. On four-core replicas BBR gave 111 and CUBIC 105.
- **Heartbeats every five paces** (`c7aafd3`), **relayed demand that shares a packet** (`d56fa22`), and **slices that each use
  few gateways**. These three came from counting packets on paper, and I did not measure them alone.
- One load machine's tunnel tops out near 80,000 messages a second of `calm`, and then the client's queue is what is measured.

Slow start after idle and socket buffers were not varied.

### Followers drifted onto the executors

At 8,000 messages a second, executors sent 3.4 MB/s with 6 followers and 21.3 with 102. A follower moves down its list when no
block comes, as before a new venue's first, and nothing moved it back. The last on every list was an executor. Since `172510e`
a follower tries its parent again, and a deep one falls back on its grandparent. At 80,000 a second it is now 26.1 against 26.0.

### A lost region broke `unanswered`

5,201 copies had no reply when the drain ended, and the examples were all at the first gateway after the lost region. The
generator went round the list from a random place, so that gateway got over a third of the 20,000 connections. It stayed full,
and took 300 logins a second. I did not find out whether those replies would ever have come. With the list shuffled (`c2d58ce`)
none was unanswered. [swamped-gateways.md](swamped-gateways.md) has the cause and the fix.

### Full workers collapse

With one worker a replica, throughput fell from 689,000 to 90,000 a second as the offer rose to 1,000,000. The workers still
sent 77 MB/s each, and the executors' loops turned 10,000 to 30,000 times a second. My guess is that an executor whose worker is slow
turns to the other replicas' workers, which are just as full. It was one of three causes: see [full-workers.md](full-workers.md).

### The soak

The first, on `1ca0854`, grew: the snapshot from 75 to 97 MB and the median primary from 814 to 942 MB, between minutes 3 and 30.
Its senders placed more orders than they cancelled. With the mix balanced the snapshot settles at 57 MB and memory stops
growing by minute 15. In the first, one worker also went from 141 to 354 MB and stayed there; I do not know why. The history
was about 29 GB. The checker read the other machines' records through pipes and spilled to a compressed disk in memory, in 90 s.

### Operations

The unit ran under systemd on two machines, from the release archive, with systemd as the first process of a namespace.
Deploying, the operator's commands, the restart after a kill, restarting a replica, a follower and a gateway, the backup and
the restore all worked. `systemd-analyze security` scored it 8.3, and 3.2 after the lines that confine it. `promtool` accepts
the alert rules.
