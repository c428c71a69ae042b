# Lost packets between separate machines

## The question

On one machine, `scripts/lossy.py` holds every packet in one process, which a busy host disturbs, and it cannot run CUBIC. So only separate
machines can answer this: with packets of 1,500 bytes and 0.1% or 1% of them lost between regions, does the burst keep its promises under BBR and under
CUBIC, and how does it compare with 0.5.0 and with the floor on the same machines? Datagram copies double the packets, which costs little on
loopback and may cost much there.

The smallest cluster that answers it is that of the earlier runs, since the floor plays a fourteenth of the load at each gateway: seven replicas of 8 cores,
14 gateways of 2, 14 load machines of 4 and a conductor of 8.

## Method

Each run has a fresh venue with one worker a replica, and plays `calm-then-burst`. Regions are 16, 20 and 24 ms apart, and packets are lost only between regions.
Clocks are stepped to one machine's. Nodes run with no capabilities, as under the unit, and the kernel allows them only Reno and the congestion control under test.
Both releases are driven by the new generator. Pairs are the p50/p99 of in-share cancels in ms.

These machines are slow and shared. Every packet passes through a tunnel that uses their cores, and in a usual run other tenants took 15 to 30% of the median replica's time, and 50 to 60% of the worst machine's.

## First runs: a regression that one machine had not shown

Commit af35f341, in the quick profile, against 0.5.0's release build.

| links | program | calm | burst | promises broken |
|---|---|---|---|---|
| Clean | af35f341 | 48/149, 43/81, 41/179 | 64/**2,286**, 59/**1,815**, 71/567 | `late`: 117,770, 55,540, 44,576 |
| | 0.5.0 | 38/83 | 75/471 | `late`: 2,921. In a second run the conductor hung |
| | The floor | 30/153, 38/339 | 82/361, 125/784 | |
| 1%, BBR | af35f341 | 41/86 | 90/1,168 | `late`: 55,400 |
| | 0.5.0 | 40/77 | 128/226 | `late`: 1 |
| | The floor | 53/327 | 218/850 | |
| 1%, CUBIC | af35f341 | 75/248 | 1,717/10,551 | `late`: 346,920, `wrongly_throttled`: 56,110 |
| | 0.5.0 | | | Eight generators did not end, so there is no verdict |
| | The floor | 390/2,762 | 4,649/5,870 | Most messages had no answer when it ended |

On clean links the new release was four times slower than the old in the burst. The stages showed 111 ms of `sync` for the mean cancel, which includes the author's heavy queue.
Samples of `ss -ti` showed two workers that sent 0.2 to 0.7 MB/s with empty sockets, while others sent 5. Their hosts were the most stolen, and their round trips lay 10 to 25 ms over the shortest, before the burst too.

`LinkRate` took that for a queue. It set its rate to a part of what had been delivered, which was then only what it had sent, and so on down to its floor. The simulator could not show it, since
its round trips grew only in queues. It now has hosts whose delay is drawn anew every 30 ms, and on those the old rule breaks `late` and `wrongly_throttled`.

## A delay that heavy batches did not cause

A delay is not of their making if it is there while the links deliver under a third of their best since the limit began, or next to nothing. It is then tolerated, the limit is dropped, and the tolerance fades over 2 s.

Simulated, seeds 0 to 2 of `story/narrow.rs`. The first column counts late messages with three hosts that add up to 25 ms. The others are quiet cancels' p99 in a flood of 3 s on links of 100 Mbit/s, which the rule must still protect.

| rule | unsteady hosts | flood | flood in which the leader dies |
|---|---|---|---|
| Before | 6,317, 5,390, 5,057, and wrong throttles in two | 94, 98, 95 | 104, 108, 114 |
| One figure for the usual delay, which falls slowly | 0, 7, 0 | 87, 88, 162 | 157, 146, 155 |
| That, with a sixth in place of a third | 1,577, 1,321, 3,016 | The same | 157, 182, 157 |
| That, but the limit only returns to the best rate | 1,580, 2,227, 3,041 | The same | 157, 142, 155 |
| That, but the figure rises over 100 ms | 4,063, 6,632, 6,234 | The same | 157, 142, 205 |
| **Two figures: the least delay as before, and the tolerated one** | **0, 984, 0** | **94, 98, 95** | **104, 108, 114** |

I first blamed the flood's loss on workers that took each other's queues for noise, and tried the three more careful rules. They changed nothing there. The cause was that the one figure no longer fell to each low reading, so it crept up
to the queue's mean. The cost that remains is after the leader's death: in one seed of three, quiet cancels' p99 in the next 2 s was 92 ms for 41, and `unfair` broke four times.

The least of raw round trips over a short time, as CoDel uses, would be a cleaner sign of a queue. Linux shows a program only the smoothed round trip, so I did not try it.

## With the new rule

Commit 68e245ec, in the quick profile, on other machines of the same kind, with 1% loss.

| TCP | program | calm | burst | promises broken |
|---|---|---|---|---|
| BBR | 68e245ec | 38/75, 42/98, 61/134 | 88/578, 102/988, 126/388 | `late`: 36,425, 43,757, 84,339 |
| | 0.5.0 | 53/141 | 458/781 | `late`: 144,071. In another run the conductor hung |
| | The floor | 44/349 | 170/683 | |
| CUBIC | 68e245ec | 77/2,189 | 1,512/5,779 | `late`: 390,417, `wrongly_throttled`: 40,505 |
| | 0.5.0 | | | Seven generators did not end |
| | The floor | 112/4,876 | 3,061/5,646 | |

I sampled the workers' heavy queues and sockets in the third run. Three workers held batches, for up to 0.4 s, and their links then delivered some MB/s with round trips 10 to 35 ms over the shortest. That looked like a real queue in
the hosts' tunnels, and not the spiral. One more run never started, probably because my script let a node of the run before meet the new ones, which had the same certificates. It now waits until all have ended.

## The last runs

Commit c737ac30, which also has early orders and the changes to the pacer and to gateways' moves. Both releases are release builds. [network.md](../docs/network.md#between-separate-machines) has the bursts.

| loss | TCP | c737ac30: calm | late | mean `sync` | 0.5.0: calm | late |
|---|---|---|---|---|---|---|
| None | BBR | 36/65, 51/92, 47/96 | 1,391; 32,778; 137,032 | Under 5, 27, 188 | 49/121, 35/59 | 8,387; 65 |
| 0.1% | BBR | 50/100, 40/80, 46/87 | 5,908; 0; 90,875 | 6, 6, 116 | 42/95, 44/92 | 2; 38,683 |
| 1% | BBR | 54/92, 50/91, 44/91 | 64,643; 14,549; 59,164 | 79, 26, 57 | 55/96, 47/97, 47/97 | 32,232; 55,890; 1,857 |
| 0.1% | CUBIC | 38/69, 42/80 | 49,722; 51,805 | 67, 66 | 40/77, 36/64 | 16,492; 2,390 |
| 1% | CUBIC | 70/199 | 350,841 | 651 | | |

**So the regression is smaller, and not gone.** On clean links the burst's p99 went from 567 to 2,286 ms to 80 to 1,144, on different machines and with other changes between. The slow runs still have a long `sync`, so heavy batches still wait at their
authors. I did not sample those runs, and cannot say whether `LinkRate`, the window of certificates or full sockets held them.

There is also a trade that the rule makes on purpose. A host that is short of CPU queues packets as a narrow link does, and the worker then holds makers' cancels so that quiet ones pass. 0.5.0 sends everything and lets all wait. Here the quiet senders gain
clearly only at 1%, and more makers' cancels are late in most rows. The next thing to try is to give way only once quiet cancels' own delay has grown by a part of a block.

- Calm cancels were no quicker than 0.5.0's at 1%, though datagram copies should hide the loss. Copies stop while round trips are 8 ms over the shortest, which these hosts cause. I did not read the counters of copies, so that is a guess.
- With CUBIC at 1% a connection carries under 1 MB/s by the usual formula, and even the floor collapses. Only BBR, or more connections, would help.
- The new conductor hung against 0.5.0 in five runs, and never against the new build. All its threads were asleep. I did not trace it.

The three clusters took 160 core-hours.
