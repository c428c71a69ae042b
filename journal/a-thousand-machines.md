# Release 0.1.0 on up to 1,000 machines

These figures are of 0.1.0, which ordered without a DAG, under makers that did not requote. They are the baseline for the next runs at this size.
[separate-machines.md](separate-machines.md) has what went wrong on the way.

It ran on 1,000 virtual machines in three regions, with 60,000 connections, and kept every promise under
normal load, the signal burst, overload and a lagging worker. Losing a region broke only `late`, as counted at the client.
[Followers](#followers) collapsed in those bursts, and the fix has run only on 106 of them.
It executed up to 1.25 million messages a second. No run on this page broke a safety promise.

## Method

`tidewater init` made the hosts' folders, and the load ran in [four steps](../docs/workloads.md) with
`--spare-gateway`, on a release build and a fresh venue. The network added round trips of 16, 20 and 24 ms between regions.
`pace_us` was 8,000 unless another is named. TLS, syncs, the checker and [the kernel settings](../deploy/90-tidewater.conf) were on.
The conductor, the spare gateway and its follower shared one machine of 8 cores. Times are in ms, and each figure is from one run.

These machines are slow, so read the figures as a floor:

- Their packets pass through tunnels that use their own cores, and cost several times what the venue's own work does.
  That is why the pace is so long, and the pace adds to every latency.
- The processors are shared AMD EPYC. Of two workers with the same load, one may be twice as busy as the other.
- Packets may be 60,000 bytes long, which flatters large batches.

## A thousand machines

On `1e84b85`, with the senders of `connections`: 60,000, each on its own connection and a quarter of them on WebSocket.
Load machines are in their gateway's region.

| role | machines | cores each | % busy at normal load, median / most | most links |
|---|---|---|---|---|
| Primary with executor | 7 | 8 | 20 / 38 | 15, and 137 for the executor |
| Worker | 56, eight a replica | 1 | 50 / 83 | 79 |
| Gateway | 72 | 1 | 43 / 63 | 28 |
| Follower | 576 | 1 | 30 / 68 | 27 |
| Load generator | 288 | 1 | 9 / 28 | |

Those shares are from inside the machines. From outside, the median was 28%, and the five busiest, at 88 to 100%,
were four workers and a gateway.

| events | quiet cancel p50 / p99, in the bursts if any | p99 on WebSocket | longest gap between blocks | verdict |
|---|---|---|---|---|
| None, for 50 s | 51 / 68 | 73 | 164 | Every promise held |
| The signal burst, three runs | 59 / 86, 58 / 86, 60 / 98 | 97, 92, 110 | 152, 140, 182 | Every promise held in each |
| The same at a pace of 6.5 ms | 61 / 101 | 115 | 159 | Every promise held |
| The same at a capacity of 400,000 | 57 / 84 | 97 | 146 | Every promise held. No quiet sender was throttled |
| The burst, while one worker sends 2 s late and then another freezes, two runs | 61 / 117, 61 / 121 | 106, 109 | 175, 164 | Every promise held in each. In the first the lag began after the first signal |
| The burst, with the largest region's 263 processes killed at the peak for 5 s | 101 / 10,527 | 1,664 | 209 | `late` at the client for 1.4%, against the 0.1% allowed. 0.8% of keys were missed |

Losing the region moves 20,000 connections, which takes about 2 s. The quiet p99 is back to 150 in the third second.
These senders do not retry, so a copy that was in a killed gateway is missed, and one whose outcome was lost may wait for its
key's deadline of 10 s.

A worker's links grow with the gateways, and each costs it packets even when idle. So add gateways only as connections need them.

On 150 machines, with 45 gateways and 27 load machines, the quiet p99 in the burst was 129 and every promise held. After the lost region
the load machines were full of handshakes for 10 s, which broke `late` and `wrongly_throttled`. That build was `1d71807` with the
changes of `68216d3` and `9095eff`.

## Followers

With 577 followers at normal load, all seven executors together sent 27 MB/s, and a follower was at most 5 blocks behind.
In the bursts on `1e84b85` the trees collapsed: nearly all followers stopped serving, and in one run two ran out of their 4 GiB.
Trading was not affected. `c4acc6e` mends that, and was tried on one region of 106 one-core followers, not at the full size:

| `signal-burst`, 138 machines | `1e84b85` | `d63c4a0` with the change of `c4acc6e` |
|---|---|---|
| Most blocks behind | 331 | 31 |
| Followers that stopped serving | 106 | 0 |
| Largest follower, MiB | 2,213 | 909 |
| All killed for 5 s in a burst: seconds until all serve again | 25 | 34 |

A restarted tree fetches its snapshots one level after another. Its gateways read from their executors meanwhile.

## Throughput

The venue of `calm` with 320 equal makers, on seven 8-core primaries, one-core workers, 30 one-core gateways and six 4-core load
machines. The total rises every 3 s, through 400,000, 600,000, 800,000, 1,000,000, 1,250,000 and 1,500,000 a second. The build is
`39944fa` with the changes of `68216d3` and `9095eff`. Rates are in thousands a second.

| workers a replica | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Machines | 51 | 58 | 72 | 100 | 156 |
| Highest step with nothing throttled | None | 400 | 600 | 1,250 | 1,000 |
| Most executed in a step | 333 | 769 | 1,221 | 1,250 | 1,167 |
| Executed at the last step | 328 | 714 | 1,221 | 847 | 1,165 |
| A worker's machine at the last step, median % busy | 99 | 95 | 83 | 66 | 55 |
| The busiest executor's thread at 1,250, % busy | 38 | 59 | 94 | 99 | 99 |
| A steady 36 s: offered | 600 | 800 | 1,250 | 1,250 | 1,250 |
| Executed then, by the executors' counters | 423 | 681 | 1,150 | 1,236 | Not recorded |
| The busiest machine then, from outside, % | 83, a worker | 99, a worker | 79, a worker | 94, a worker | 80, a gateway |
| Limit | Workers | Workers | Both | Executors | Executors |
| A vertex, in bytes | 690 | 1,090 | 1,890 | 3,490 | 6,690 |
| The leader's, with an anchor | 1,201 | 1,993 | 3,577 | 6,745 | 13,081 |

A vertex has the same size at the first step and at the last. An outside reading averages about half a minute, which may
include idle time before the load, and cannot show one full thread among eight cores. The steady runs were not checked.

Capacity was left at 2,000,000, so the venue throttled to protect itself. Every ramp broke `late`, all but one `unfair`, and all but one
`stalled`. With one and two workers they also broke `wrongly_throttled`. Full workers shed load and do not collapse, but they shed early. Set the
capacity to [what the machines carry](../docs/operations.md).

## Soak

30 minutes at 80,000 a second on `8ab0da1`, with a snapshot every 20 s and a pace of 4 ms. Each replica had one machine of four
cores, with nine gateways of two and three load machines of four. From inside, these were 44 to 62% busy. From outside,
the busiest gateways read 91%.

`soak.toml` places more orders than it cancels, so its books grow. `soak-balanced.toml` is the control. Memory and disk are in MB, of the
largest of each kind.

| minute | 3 | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|
| **`soak`**: resting orders, thousands | 539 | 604 | 718 | 806 | 880 | 940 | 993 |
| Snapshot | 75 | 79 | 85 | 89 | 92 | 95 | 97 |
| Memory of a primary with executor | 786 | 853 | 920 | 954 | 954 | 987 | 987 |
| Of the follower | 685 | 718 | 785 | 819 | 819 | 886 | 886 |
| Of a worker | 139 | 139 | 139 | 140 | 141 | 141 | 141 |
| Of a gateway | 351 | 351 | 351 | 351 | 351 | 351 | 351 |
| Disk of a replica | 1,928 | 1,937 | 1,947 | 1,957 | 1,964 | 1,966 | 1,972 |
| Of the follower | 2,396 | 2,905 | 3,020 | 2,960 | 2,981 | 2,992 | 3,102 |
| **`soak-balanced`**: resting orders, thousands | 296 | 242 | 132 | 89 | 91 | 87 | 88 |
| Memory of a primary with executor | 753 | 786 | 786 | 819 | 819 | 819 | 819 |
| Of the follower | 685 | 685 | 718 | 718 | 718 | 718 | 718 |
| Of a worker | 146 | 147 | 147 | 148 | 148 | 148 | 149 |
| Disk of a replica | 1,903 | 1,900 | 1,882 | 1,869 | 1,868 | 1,868 | 1,868 |

An executor takes memory 32 MiB at a time and never gives it back. In `soak` it grew by about 440 bytes for each added order. In the control the
largest was flat from minute 15, and two smaller ones took one more step.

| `soak`: the slowest cancel of each second, in the five minutes up to | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Median | 52 | 56 | 63 | 59 | 54 | 54 |
| p99 | 93 | 93 | 98 | 92 | 73 | 77 |
| Worst | 141 | 101 | 109 | 115 | 84 | 98 |

In `soak` all 143,992,361 keys ran and every promise held. Quiet cancels took 37 / 51, and the longest gap between blocks was 132.
0.094% of messages were late as counted at the client. In the control it was 0.176%, which breaks `late`. Both came before `68216d3`, which
lowers that figure.

## Faults

On 32 machines: seven replicas of four cores with two workers each, 21 one-core gateways, and three load machines with no added delay
to any region. The senders are those of `fault-kill-all`: 80,000 messages a second, most with retries. The build is `3ee2f00`.
A power cut drops what was not synced, and lasts just over 2 s. The checker was given the times at which each process really stopped and started.
In a normal second the quiet cancel p99 is about 50, and in one it reached 211.

| fault | what happened | worst quiet cancel p99 of a second | promises broken |
|---|---|---|---|
| Power cut: one replica | Trading went on, with a gap of 173. Ready 1.1 s after it started again | 179 | None |
| Power cut: the leader's replica | Trading went on, with a gap of 342. Ready in 1.2 s | 324 | None |
| Power cut: three replicas with the leader, and their region's gateways | Trading went on, with a gap of 414. Ready in 1.2 s | 430 | None |
| Slow disks: 200 operations a second on two replicas, neither leading | Trading went on | 57 | None |
| Slow disks: 1,500 operations a second on all seven | Trading went on | 68 | None |
| 1% of packets lost from every replica, for 15 s | Trading went on | 61 | `late`, for 262 messages |
| Three replicas' and seven gateways' clocks an hour ahead, then an hour behind | No effect. The leader was one of them | 64 | None |
| Full disks on the leader and one more replica | Each of their processes stopped and named the file. Ready 5.2 s after a restart with space | 94 | None |

### All seven lose power

The venue came back after every cut, and lost nothing that it had acknowledged. Meanwhile clients were told `unavailable` or in doubt,
and their retries raised the load to 378,000 copies a second. The checker allows 1 s from the restart to the first block.

| disks, in operations a second | cuts | seconds from the sixth replica's restart to a block | until all are ready | worst quiet cancel p99 of a second | promises broken |
|---|---|---|---|---|---|
| Not capped | 4 | 0.7, 0.7, 0.8, 0.9 | 1.3 to 2.1 | 3,277 | None |
| The same on `9558089` | 4 | 0.7, 0.8, 0.9, 1.2 | 1.1 to 3.1 | 3,555 | `stalled`, `wrongly_throttled` and `late`, with a block too late after the last cut |
| 1,500 on all seven | 2 | 0.6, 0.8 | 1.2 | 3,326 | None |
| 400 on all seven | 5 | 1.5, 1.8, 1.9, 2.5, 2.9 | 2.4 to 2.7, but see below | Over 10 s | `stalled`, `wrongly_throttled` and `late`, after each cut |

- **The margin is about 0.1 s**, so a slower machine or a larger state will miss it.
- **At 400 a sync takes over 20 ms.** Each cut left 160,000 to 720,000 copies `unavailable` after the allowed second, and gaps between blocks also
  passed 250 ms without a cut.
- **Workers did lose batches that votes had named.** Three of the slow cuts ran with an added log line. After one, primaries gave 57 cancel
  batches back to three workers. After the other two none was needed.
- **One replica with an intact disk had to download a snapshot**, after a cut at 400. The next cut came before it had stored that, so it
  was out for 51 s while the other six traded.
