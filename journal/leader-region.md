# A preferred region for the leader

## The problem

The leader goes to the replica with the least sum of round trips, wherever the customers are. An operator could move it only by lying in
`round_trips_ms`, which also changes the timers, and raised takes' median from 44 to 66 ms.

## The design

Each replica already states a cost of leading, and a leader hands over to one that is clearly cheaper. A replica outside the wanted region now adds a
surcharge to its own cost. No message changes, and nor does any rule of elections, so safety does not depend on it.

| question | chosen | the others, and why not (by reasoning) |
|---|---|---|
| Who adds it? | Each replica, to what it states | The leader, when it compares. Two leaders with different files, or releases, would pass the lead back and forth |
| How much? | What the best place outside has over the region on the map, and two margins of a handover | A fixed price. One that is large enough between continents outweighs the 200 ms that a stalling replica is charged |
| Where in the cluster file? | A comment, `#setting: leader_region = 1` | A key, refused until `finalize`. Clients of 0.5.0 read the file too, and must go on working after that |

## Who takes over

Both were built. The figures are from the simulator on `continental`, for seeds 0, 1 and 2: the longest pause in answers, and then cancels' p99 in the second after the fault, in ms.

| | leader killed | leader frozen | its region frozen |
|---|---|---|---|
| No preference | 6, 8, 6; 30 to 32 | 34, 34, 35; 48 to 50 | 44, 48, 42; 69 to 70 |
| Region 1, successors ranked without the surcharge ([the patch](leader-region-plain-successors.patch)) | 53, 53, 19; 42 to 67 | 95, 39, 39; 55 to 109 | 20, 17, 19; 58 to 63 |
| Region 2, likewise | 22, 27, 27; 49 to 50 | 39, 39, 39; 58 to 60 | 37, 12, 46; 58 to 60 |
| **Region 1, ranked with it** | 10, 9, 9; 40 to 41 | 32, 31, 31; 52 to 54 | 20, 17, 19; 59 to 64 |
| **Region 2, ranked with it** | 14, 12, 9; 48 to 49 | 36, 35, 36; 56 to 63 | 37, 12, 38; 57 to 60 |

I expected the first to cost nothing, since the takeover is then the same as with no preference. It was worse, probably because the lead then has to come back, which
is a second change within the second. The second is simpler too. In the patch, `surcharge_us` also takes the replica that it is for.

It does not quite meet the aim of costing no failover time. A kill pauses answers up to 8 ms longer, and raises that second's p99 by 10 to 18 ms, of which 4 are there with no
fault. The loss of the leader's whole region costs less, since that region is then a small one.

## What it gains

Less than was assumed. Votes go to everyone, so a region of two sees a commit one round trip to the leader's region after it sent the batch. With the leader at home it
needs the same round trip for two more votes. Medians in ms at gateways in regions 0, 1 and 2, for one seed:

| round trips 0–1, 0–2, 1–2 | preferred | cancels | takes |
|---|---|---|---|
| 16, 20, 24 | none | 24, 23, 27 | 41 over all |
| | 1 | 22, 24, 30 | 42 |
| | 2 | 26, 31, 28 | 45 |
| 20, 20, 12 | none | 27, 26, 26 | 49, 39, 39 |
| | 1 | 26, 21, 19 | 37, 39, 35 |
| | 2 | 26, 19, 20 | 39, 35, 39 |
| 80, 80, 45 | none | 88, 87, 87 | 163, 120, 123 |
| | 1 | 86, 54, 52 | 111, 119, 99 |
| | 2 | 87, 52, 53 | 113, 97, 117 |
| 70, 150, 220 | none | 78, 76, 157 | 193, 159, 200 |
| | 1 | 76, 78, 226 | 211, 244, 285 |
| | 2 | not measured: a message had no outcome when the run ended, 300 ms after the last was sent | |

So it is off by default. Where it helps, it helps every region, which says that the sum of round trips is not the best default on those maps. A default that counts
each region's time to four votes was not tried.

## Tests

`story/leader_region.rs`. One seed in nine also draws a preference with all its faults, and half of those that judge only safety and progress give the replicas files that disagree.
