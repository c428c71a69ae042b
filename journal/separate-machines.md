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
