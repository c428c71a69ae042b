# The workloads before 0.4.0

A release build of 7e857fd0 ran on idle virtual machines with 32 AMD EPYC cores. It lacks 33b64a10, which changed the leader's pace and
the takeover's deadline. [performance.md](../docs/performance.md) has the method. **No run that reached a verdict broke a safety promise.**

## The four main loads

They ran in turn with 51c933f9, which is 0.3.0, on the same workload files. Latencies are p50 / p99 in ms, of in-share cancels: in the
bursts, where there are any. Cores and MB are the busiest replica's.

| workload | exit | cause | cancels | cores | MB | stolen, % |
|---|---|---|---|---|---|---|
| `signal-burst` | 0 | | 29 / 36.5 | 1.17 | 870 | 0.1 |
| | 0 | | 29 / 36.4 | 1.15 | 887 | 0.1 |
| | 0 | | 29 / 36.4 | 1.17 | 886 | 0.1 |
| `big-burst` | 1 | `late` 265,875 | 263 / 379 | 1.32 | 1,476 | 0.0 |
| | 1 | `late` 35,421 | 224 / 390 | 1.42 | 1,459 | 0.1 |
| | 1 | `late` 220,645 | 336 / 560 | 1.43 | 1,553 | 0.4 |
| `sustained`, cut to 15 s | 1 | `unfair` 102 | 52 / 194 | 2.59 | 2,733 | 0.2 |
| | 1 | `unfair` 91 | 61 / 172 | 2.63 | 2,851 | 1.4 |
| | none | Timed out | | | | 0.1 |
| `peak-hour` | 1 | `wrongly_throttled` 2,907,501, `late` 370,573, `unfair` 207, `stalled` 2 | 85 / 340 | 2.58 | 5,284 | 0.6 |
| | 1 | `wrongly_throttled` 7,692,083, `late` 208,618, `unfair` 117, `stalled` 2 | 65 / 247 | 2.42 | 4,613 | 0.3 |

The third `sustained` finished its load, but its last line was still "reading the audit and the blocks" when my limit ended it, at 81 s.
The other two were done in 50 and 53 s. I do not know whether it was slow or stuck. That left no time for a third `peak-hour`, or for the floor.

`peak-hour` does not hold its rate, and I did not find out why. A run cut to 15 s would not show it. In thousands of outcomes a second:

| second | 15 | 17 | 19 | 21 | 23 | 25 | 27 | 29 | 31 | 33 | 35 | 37 | 39 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| First run | 809 | 846 | 632 | 685 | 656 | 765 | 666 | 675 | 752 | 672 | 630 | 720 | 648 |
| Second | 796 | 796 | 810 | 817 | 804 | 547 | 226 | 258 | 341 | 319 | 293 | 333 | 382 |

## The others

Each ran once, unshortened, on a second machine. One pass does not show that an earlier failure is mended.

| workload | exit | cause | thousands executed a second | cancels | in bursts | quiet senders' p99: cancel, quote, take | cores | MB | stolen, % |
|---|---|---|---|---|---|---|---|---|---|
| `calm` | 0 | | 79 | 24 / 30 | | 29, 43, 70 | 1.12 | 735 | 0.0 |
| `overrun` | 1 | `unfair` 1,192 | 340 | 26 / 108 | 47 / 124 | 114, 144, 237 | 2.03 | 2,123 | 0.2 |
| `saturated` | 0 | | 660 | 33 / 165 | 39 / 187 | 178, 247, 385 | 2.16 | 2,088 | 1.4 |
| `costly` | 1 | `unfair` 171 | 134 | 27 / 176 | | 175, 219, 302 | 2.17 | 2,683 | 0.1 |
| `crash-closers` | 0 | | 118 | 25 / 277 | 110 / 287 | 220, 241, 356 | 1.10 | 987 | 0.0 |
| `crash-stops` | 0 | | 98 | 25 / 32 | 26 / 32 | 32, 62, 81 | 1.19 | 689 | 0.0 |
| `cheat-deaf` | 0 | | 56 | 23 / 28 | | 28, 42, 68 | 0.93 | 1,018 | 0.0 |
| `cheat-junk` | 0 | | 61 | 23 / 29 | | 29, 42, 68 | 0.93 | 517 | 0.0 |
| `cheat-keys` | 0 | | 60 | 23 / 29 | | 29, 42, 68 | 1.00 | 534 | 0.0 |
| `cheat-lone-burst` | 0 | | 24 | 58 / 87 | 60 / 87 | 27, 41, 71 | 0.72 | 449 | 0.0 |
| `cheat-one-gateway` | 0 | | 60 | 23 / 30 | | 30, 43, 69 | 1.03 | 551 | 0.1 |
| `cheat-orders` | 0 | | 60 | 24 / 30 | | 30, 44, 73 | 1.16 | 551 | 0.1 |
| `cheat-pulse-together` | 0 | | 21 | 23 / 30 | 24 / 32 | 30, 43, 68 | 0.85 | 500 | 0.1 |
| `cheat-pulse` | 0 | | 60 | 24 / 30 | 24 / 30 | 30, 43, 72 | 1.06 | 567 | 0.3 |
| `cheat-reconnect` | 0 | | 60 | 23 / 29 | | 29, 43, 95 | 1.03 | 550 | 0.2 |
| `cheat-sockets` | 0 | | 60 | 25 / 31 | | 31, 44, 78 | 1.01 | 551 | 0.4 |
| `cheat-wake` | 0 | | 132 | 31 / 55 | 32 / 56 | 41, 55, 110 | 1.42 | 953 | 0.5 |
| `cheat-weights` | 0 | | 60 | 23 / 29 | | 29, 43, 69 | 1.00 | 517 | 0.1 |
| `region-loss` | 0 | | 79 | 25 / 62 | | 83, 102, 126 | 0.89 | 1,090 | 0.0 |
| `region-loss-burst` | 0 | | 170 | 31 / 57 | 36 / 131 | 93, 88, 137 | 1.07 | 1,424 | 0.0 |
| `fault-four-left` | 0 | | 79 | 31 / 1,705 | | 1,689, 1,528, 1,710 | 0.88 | 1,110 | 0.0 |
| `fault-kill-all` | 1 | `late` 13,034, `stalled` 1 | 80 | 25 / 3,043 | | 3,166, 3,181, 3,232 | 1.10 | 1,231 | 0.1 |
| `slow-gateway` | 0 | | 79 | 23 / 46 | | 34, 46, 102 | 1.00 | 754 | 0.0 |

## Those that did not run

There was no time for these 37: `catch-up`, `connections`, `crash`, `deep-books`, `failover`, `fault-gone-for-good`, `fault-long-cut`,
`fault-no-quorum`, `fault-old-disk`, `fault-one-down`, `fault-one-way`, `fault-pauses`, `fault-three-wiped`, `fault-two-workers`, `feeds`,
`flood`, `hot-market`, `lagging-worker`, `many-accounts`, `peak-hour-restart`, `record`, `retry-storm`, `rolling-restart`, `sick-burst`,
`sick-gateway`, `sick-limp`, `sick-partition`, `sick-region`, `sick-slow`, `signal-burst-shared`, `signal-mass-quote`, `signal-overload`,
`soak`, `soak-balanced`, `sustained-3m`, `takeover`, `tenfold`.

## Older builds: loads

The overloads, on 32 cores. Rates are of messages executed a second once the capacity has settled, and the p99 is of quiet senders' cancels.

| workload | runs that exit 0 | result | stolen, % |
|---|---|---|---|
| `saturated`: 1.5 million offered | 3 of 3 | 470,000 to 590,000. The p99 is 152 to 196, and 42 to 153 in a settled second | 0.3 to 7.4 |
| `overrun`: 4 million offered | 0 of 1 | About 390,000, and a p99 of 132. It broke only `unfair`, with a floor of 700,000 | 1.0 |
| `costly` | 0 of 3 | `unfair` around its sweeps, and 0, 151 and 928 `late` | 0.3 to 3.0 |
| `crash-closers` | 1 of 2 | 44 `late` | 0.1 to 0.4 |
| The twelve `cheat-` files, once each | 11 of 12 | `cheat-orders` had 275 `late` and stalled, with 45% stolen | 0 to 45 |

On 54405e6 the cancel p99 was 29 in `calm`, 33 in `flood`, 29 in `crash`, 60 in `lagging-worker` and 83 in `feeds`, and 38 in the
bursts of `signal-overload` and `signal-mass-quote`. These figures are of other builds:

| workload | exit | result | stolen, % |
|---|---|---|---|
| `calm`: 80,000 a second, for 14 s | 0 | p99 of a cancel 29, of a post-only order 43, of a take 69. A replica uses 1.0 cores and 920 MB | 0.0 |
| `connections`: the burst with 60,000 connections | 0 | p99 197 in the burst | 1.2 |
| `retry-storm`, with `workers = 2` | 0 | In-share cancel p99 40. Quiet senders' is 839, with 40,000 logging in again at once | 1.0 |

In `crash-stops` one price fires 100,000 stops. In two runs of a dev build no cancel was late, and the burst's p99 was 52 and 65,
against 35 when none fire. [The journal](stops.md#what-it-costs) has more.

With 600,000 accounts the makers' p99 in the burst is 110, and a replica is ready 5 s after a kill and 6 s after a wipe.

## Older builds: faults

The cancel p99 in the second after each fault, at 80,000 messages a second. `takeover` counts senders whose gateway
lived, and the `sick-` workloads the senders affected. These ran shortly before 0.2.0, with `workers = 2`.

| workload | fault | runs | stolen, % |
|---|---|---|---|
| `takeover` | The leader is killed | 43, 38, 38 | 2.4, 0.8, 0.1 |
| | It freezes | 64, 61, 61 | |
| | It cannot send | 77, 77, 78 | |
| | Another replica freezes | 81, 34, 33 | |
| | The largest region freezes | 83, 81, 80 | |
| `sick-gateway` | Their gateway freezes | 100, 151, 97 | 4.5, 7.2, 0.9 |
| | It stops reading | 101, 106, 98 | |
| `sick-region` | Their region freezes, with the leader | 119, 171, 111 | 6.6, 5.9, 0.7 |
| `sick-partition` | Their replicas are cut from the quorum | 126, 137, 119 | 3.1, 0.7, 0.1 |
| `sick-burst` | At a burst's peak: the worst of those, the partition | 196, 225, 171 | 3.1, 0.5, 1.0 |
| `sick-limp` | From 2 s after a node begins to limp: the worst of five kinds | 38, 86, 138 | 4.0, 4.6, 3.1 |
| `sick-slow` | 300 ms on every link; on every sync | 1,530; 1,239 | 3.1 |
| `failover` | At a burst's peak, kills of the leader; a replica; a region | 71; 51; 187 | 5.3 |

In `sick-region`, quiet senders' orders have a p99 of 1.3 s. The second runs of `sick-region` and `sick-limp` broke
`late`, for 1 and 62 messages. The others exit 0. `sick-slow`'s delay is emulated in the nodes, and counts until its
last packets arrive. On [separate machines](hundreds-of-gateways.md#what-020-did-in-faults), the same delay broke every service promise
but `reopening`. `fault-kill-all` breaks [`stalled`](../docs/promises.md#service), since its first block can take just over 1 s.
Nothing was `late` in three runs.
