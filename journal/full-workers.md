# Workers that are out of CPU

## The problem

On separate machines, with one one-core worker a replica, throughput fell from 689,000 to 90,000 a second as the offer
rose to 1,000,000. I reproduced it on one machine with `workers = 1`, 320 equal makers and 4,000 quiet senders, moving all
seven workers onto one core with `taskset` once the load ran. They carry about 400,000 a second so. The offer went from
100,000 to 400,000 and then 1,000,000 for 7 s.

In the worst run nothing was executed for 25 s. Workers sent 15 to 60 MB/s, a turn of theirs took over a second, and
executors changed source 130 times a second. The capacity fell to 1,000 a second, to no effect.

## Causes

1. **Executors went round the workers.** Each change asked for every lane again, and the request left behind was still
   served. With changes switched off, and nothing else, the same load ran at 125,000 to 290,000 a second and never stopped.
2. **Nothing told admission.** A full worker's queue is in its sockets. Lanes and executors showed a backlog only once
   gateways had begun to move and send everything again, 100,000 to 650,000 duplicates a second, and leaders to hand over.
3. **Refusing kept the workers full.** A ban lasts 20 ms from when its copy was sent, so a late worker's had ended on
   arrival, and gateways shed nothing.

## Options

Single runs. Rows marked * shared the machine with builds, and those between the second row and the last two pinned the workers while
they were still touching their memory reserve, which is harsher.

| change | executed a second while 1,000,000 are offered | quiet cancel p50 / p99, ms |
|---|---|---|
| None* (two runs) | 0, and 0 to 144,000 | 71 / 1,593 and 1,041 / 13,009, with 57% and 38% of keys missed |
| None | 0 to 32,000 | 75 / 19,677, with 54% missed |
| Executors' patience doubles, and a worker keeps one request a lane for each asker | 69,000 to 318,000 | 1,005 / 10,510 |
| Lateness lowers the capacity* | About 100,000, the floor | |
| Both, with bans longer by four times the lateness* | About 100,000 | |
| Lateness and rations, without the first | 0 to 47,000, after a stall at the start | 10,502 / 12,517 |
| All, with rations that count from their copy | 193,000 to 242,000; but about 100,000 for 7 s in one of two sudden steps | 80 / 421; 1,410 / 10,510 |
| **Rations count from their arrival, an in-doubt copy's throttle starts one, and a full shard stays healthy** | 401,000 to 528,000 | 72 / 449 |
| The same, in one step from 100,000 | 391,000 to 550,000 | 89 / 844 |

No quiet message was throttled or missed in the last two. Repair also waits longer at a late worker, which I did not
measure alone.

Lateness is the signal because a busy share says little: a worker batches more as it gets busier, and is 100% busy long
before it is full. It is taken over four of seven, so that three slow hosts throttle nobody.

On separate machines, with one one-core worker a replica and 1.0 to 1.5 million a second offered, 8ab0da1 executed 7,000 to 35,000
and the fix 172,000 to 328,000. With 600,000 offered it held 423,000.

## What is left

- Those machines throttle sooner than they did: 70,000 a second at an offer of 400,000, where none was before, and their capacity
  swings between 115,000 and 490,000. The target may be too tight at a pace of 8 ms. I did not try another.
- For its first 200 ms an overload cannot be told from a burst that must be absorbed, so quiet messages wait in that queue
  too. Those runs break `late`.
- Each worker keeps its own estimate of the capacity. They differed by up to 30%, which breaks `unfair`.
- A gateway still leaves a worker that is silent for 100 ms, and a leader hands over, however full the others are.
