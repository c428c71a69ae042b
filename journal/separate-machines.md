# Separate machines

Until now everything had run on loopback. The plan was 30 virtual machines, then 150, then 1,000. I got 33,
and later 50: requests for 55, for 35 and for 131 more were refused for lack of machines, and the two
additions that went through each came two short. So this first attempt had no run at 150 or 1,000, and no figure for 8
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
- **Three: a cold start never ends.** [Fixed since](recovery.md#anchors-whose-batches-are-lost). In the one that I traced, an uncommitted anchor named batches
  that were only on two damaged disks. Those two primaries still held their votes for it, so theirs was the newest
  chain, and nobody else could ever vote for it. The cure is to drop a tail that provably did not commit. That
  changes the safety argument, and I would not do it without the model checker.
- One I did not diagnose.

Nearly any change reshuffles the seeds, so that these pass afterwards proves little. The evidence is a second sweep,
of 102,300 seeds on the code of `931ba74`: 82 service failures again, no safety failure, and one seed with no progress.
In 281083 several clocks were wrong while a replica was down, and afterwards every new key expired. It looks as if the
venue's clock, which never goes back, had leapt ahead. The endless cold start did not recur, but nothing had fixed it yet.

## A second attempt, on 101 machines

The first three requests, for 14, 7 and 2 machines, were refused for lack of machines. So were later ones for 134, 72 and
40 more. Four additions went through, each short, the last by 11 of 36. That made 114, of which 13 ran the soak. There was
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

## The third attempt: 33, 150, then 1,000

Every request was granted this time. The 1,000 took nine minutes to start and were held for 16 more, for nine runs.
All 720 nodes were ready 18 s after the first was started, and 5 s after on the next run.

### Small load machines were a large part of the tail

On 150 machines the quiet p99 in the burst stayed near 130 whatever I changed. All rows have eight workers a replica and a pace of
8 ms unless they say otherwise, and each is one run.

| `connections`, 150 machines | quiet p99 in the burst | late at the client |
|---|---|---|
| 45 gateways, 27 load machines | 133 | 0.109% |
| A pace of 5 ms | 150 | 0.541% |
| Four workers, 48 gateways, 48 load machines, a pace of 5 ms | 213 | 0.480% |
| Marks that wait 12 ms, not 3 | 132 | 0.147%, with some also late at the gateway |
| Busy connections written every 2 ms, not 0.3 | 169 | 0.073% |
| Both | 128 | 0.009% |
| Both, 27 gateways, 45 load machines, CUBIC | 186 | 0.200% |
| Both, 27 gateways, a pace of 6 ms, two turns a pace | 175 | 0.195% |

I kept both (`68216d3`, `9095eff`). The table is too noisy to prove either. What does hold is that every run with both
and 45 gateways, and without a lost region, had 0.013% or less, and that the load machines went from 61% to 48% busy. The second change makes the load
cheaper in packets, not smaller, and the wait counts as latency.

With 288 load machines the generator's own lag at p99 fell from 24 ms to 2, and the quiet p99 to 86. That step also had more gateways and larger primaries.

A one-core worker is half busy with about 4,000 packets a second of its own, of which a quarter are health reports to gateways and their
acknowledgements. With 78 gateways and no traffic it is 34% busy. Reporting less often to gateways that only keep the link warm is the next
thing to try.

### The checker passed a run with no load

Three generators refused to start, for too many connections each, and the check said that every promise held. Any one missing
slice would have gone unseen in the same way. A record's name now says how many slices and threads there are, and the check wants them all.

### Followers collapsed in the burst

No promise covers followers, so the verdicts hid this; their readiness showed it. A burst is about 20 MB, and a one-core parent needs over a
second to run it and send it four times. Its children took 400 ms of quiet for a failure, and moved to its neighbour and then its parent.
Each move asks for up to 8 MiB again. Roots ended with 24 readers, sent over 100 MB/s, and ran one block a second. Two were killed at 3.6 GB
of their machines' 4 GiB; I did not read the kernel's log.

| option | for | against |
|---|---|---|
| A heartbeat to followers | Tells busy from frozen at once | A new message, late in the day |
| A cap on readers | Bounds memory | The refused have nowhere better to go |
| **5 s of patience with a follower, and a cousin in place of the grandparent** | No new message; at most 12 readers | A frozen parent holds its subtree for 5 s. A dead one still closes its links |

The most lag fell from 331 blocks to 31. A restart of the whole tree got slower, from 25 s to 34, in one run each.

### The two open findings

**`unanswered` after a lost region** did not recur in four runs, two of them after `84299ef` gave every copy a deadline. The 10 s tail on 150
machines was not the gateways', which were 55 to 70% busy. Each one-core load machine had 2,200 handshakes to make, and was full for 10 s. With 208 each it
took 2 s. A slice also followed the blocks of every gateway that any of its connections had moved to, so it now prefers a few.

**Full workers**, with one a replica, on the same machines:

| offered, thousands a second | 400 | 600 | 800 | 1,000 | 1,250 | 1,500 |
|---|---|---|---|---|---|---|
| Executed on `8ab0da1` | 400 | 545 | 371 | 15 | 7 | 35 |
| After `24c1234` | 330 | 267 | 333 | 172 | 318 | 328 |

The collapse is gone, at the price of throttling sooner. I did not try a looser target.

### Power cuts

The first cut emptied every host's `cluster.toml`, which I had copied without a sync, and the nodes complained of its version. The runbook now says
`sync`, and the error says that the file is empty.

| all seven cut, twice | `stalled` | `wrongly_throttled` | `late` |
|---|---|---|---|
| `8ab0da1`, 12 gateways, a pace of 5 ms | 1 | 86,941 | 508,565 |
| After `1d71807`, 21 gateways, most workers on machines of their own | 1 | 2,136 | 37,773 |
| After `d63c4a0`, workers beside their primaries | 2 | 171,195 | 131,822 |
| The same with a snapshot every 4 s | 1 | 78,717 | 81,621 |

From the start of the processes, a leader takes 0.3 to 0.7 s and the primaries are caught up after about 1 s. Executors serve only then, and each has a
snapshot to load from a cold disk. I blamed the replay of up to 20 s of trading, but the last row rules that out as the main cause.
The counts swing so widely because each 0.1 s past the allowed second is 37,000 refused copies.

Under packet loss a few hundred messages are late in each run. My guess is that a lost packet at the tail of a link waits for TCP's
timer, which outlasts the patience for marks. Not confirmed.

### The soak, and installing

No worker passed 149 MB in either soak, so the jump to 354 MB did not recur, and is still not explained. Neither soak logged a change of leader or
of readiness.

On `73041ef`, `cargo install --git file://…` and the release archive each ran the demo outside the checkout, and the market maker traded from the
SDK's wheel in a fresh environment.

## One sync for a cancel, on separate machines

`7bf1063` lets a vote log cancel batches that the worker has not synced. The figures are in docs/scale.md.

### Power cuts

Eleven cuts of all seven on `3ee2f00`, seven of them on capped disks, broke no safety promise. A cut seldom catches a batch that is only in
a primary's log. With a log line added, one cut in three did, at 400 operations a second. Nothing in the shipped build shows that a batch was given back, so
I do not know about the other eight. A counter would tell.

Cold starts now fit in the allowed second, but most of that is not the code's doing. `9558089` passed three cuts of four on the same machines, and was
only about 0.1 s slower. These machines were faster than the last: its normal p99 was about 56, where I had seen up to 81. The checker was also told when
each process really stopped and started, in place of a schedule.

After one cut on slow disks, replica 3 asked for a snapshot although its disk was intact. Its workers were the last to start. My guess is that they lacked batches which the
others had just dropped, and `d8b57b6` now keeps such batches for longer. I did not confirm the cause, or cut the power on that commit. The slow part was not the download, which took 2 s.
It waited 11 to 12 s for the lender to offer a snapshot, and then about 9 s more, until the cap was lifted, apparently to store its own. A stored snapshot
could have been lent at once.

### Packets

Three runs of each build left the makers' p99 in doubt, with one at 172, so I ran three more, and it came again. In both bad runs it grew from burst to burst:
100, 126 and 185, and 104, 127 and 198. That suggests the pacer, whose rate carries over. With the floor of `4f43b99` five runs on other machines
showed no such growth. Two in six against none in five does not prove that the floor cured it.

I also tried showing batches to the primary at most once a pace, on `c9016ee`:

| three runs | at every turn | once a pace |
|---|---|---|
| Segments that a primary's machine receives, thousands a second; 20 before the change | 25 | 21 |
| Quiet cancel p50 over the whole run; 48 before the change | 43, 43, 44 | 46, 47, 47 |
| Makers' p99 in the bursts | 99, 93, 172 | 135, 89, 112 |

It saves most of the added packets and gives up most of the gain, and the makers' tail stays. Dropped. Half a pace was not tried.
