# Where the cores go in `peak-hour`

## The problem

At 800,000 messages a second a cancel waited 8 ms unread at its gateway, and 7 ms for its reply to be written, even while the executors kept up.
Blocks came 41 ms apart at p50 and 178 at p99.

Most figures here are from a **small copy** of `peak-hour`: the same rates and connections, with 105,000 accounts, for 8 to 10 s. Each is a single run of a `quick`
build, on one of two 32-core hosts. The *fast* one is a Zen 5 that other work shared. The *slow* one was idle, and lacks AVX-512.

| before, on the fast host | cores | of it the kernel's | waiting for a core |
|---|---|---|---|
| The load generator | 6.4 | 3.7 | 1.3 |
| Gateways | 5.1 | 3.2 | 1.6 |
| Executors; their couriers | 3.6; 1.0 | 0.1; 0.4 | 0.2; 1.5 |
| Workers; their logs | 2.6; 0.7 | 0.7; 0.6 | 1.7; 1.3 |
| Primaries | 1.7 | 0.6 | 2.4 |
| Input, snapshots and primaries' logs | 1.3 | 0.6 | 2.1 |
| Records and the index | 1.2 | 0.1 | 3.3 |
| Touching fresh memory | 1.4 | 1.4 | 1.4 |

So the executors' seven cores were half idle, and the other 24 were 91% full. A gateway worked for 72% of the time and waited for its own core for another 22%,
behind threads that the kernel had put there. That leaves nothing for a backlog. A late gateway holds seals back, clients ping about late takes, and the pings make it later.

## Who may use which core

Executors, gateways, workers and the generator's threads each keep to one core. *Floating* threads are the primaries, couriers and logs. *Background* ones are those of low
priority, and here also those that touch memory. The placements were set from outside, with one binary.

| floating threads keep off | background threads run on | host | unread + reply, ms | executors' queue, ms | cancels' p99 | exit |
|---|---|---|---|---|---|---|
| Executors, as before | The same cores | Slow | 18.7 | 7.7 | 124 | 1 |
| | | Fast | 17.1 | 12.2 | 152 | 1 |
| Executors, gateways, the generator | The same cores | Slow | 8.4 | 35.4 | 650 | 1 |
| Gateways, the generator | The same cores | Slow | 5.7 | 42.4 | 186 | 1 |
| Gateways | The same cores | Slow | 5.7 | 36.1 | 458 | 1 |
| Executors, gateways | The same, and the interrupts' core | Fast | 4.2 | 3.8 | 116 | 0 |
| Executors, gateways | All but the gateways' | Fast | 3.5 | 8.3 | 82 | 0 |
| **Executors, gateways** | **Any, as `SCHED_IDLE`** | Slow | 6.2 | 8.1 | 108 | 0 |
| | | Fast | 5.5 | 5.5 | 95 | 0 |

Gateways need their cores as much as executors do. But then 17 cores are left for 16 of work, so something must use the executors' idle time. At its usual low priority
the background took 17% of an executor's time, which a load that executors bind cannot spare. As `SCHED_IDLE` it took 4 to 7%.

A thread of that class hardly runs on a machine that stays full, which is why it was [turned down before](sharing-one-machine.md). So only `bench` uses it, and only for
the archive. Memory is still touched at the usual priority: in the last row the first three seconds were the worst.

**This is a gain on one machine only.** On separate machines no thread competes so.

The first try changed the placement every 2 s within one run. It showed nothing, since a bad placement's backlog outlasted the next ones.

### The whole workloads

Commit fd7f2a17 has this placement, and other changes too. It ran once each on the slow host. "Before" is the same binary with the old placement set from outside.

| cancels in the bursts | placement | unread + reply, ms | p50 / p99 | exit |
|---|---|---|---|---|
| `signal-burst` | Before | 1.7 | 27.1 / 41.6 | 0 |
| | After | 1.1 | 27.7 / 35.3 | 0 |
| `big-burst` | Before | 11.0 | 196 / 287 | 1: 113,588 `late` |
| | After | 4.3 | 176 / 325 | 1: 9,806 `late` |

So the bursts lose nothing that shows, and gain little: in `big-burst` the pacer holds a cancel for 91 ms either way. `sustained` carried 1.12 million a second, as it did before, and broke `unfair`.

| `peak-hour` | host | cores: all, the generator | ns a message for a replica, without the generator | cancels' p99 | verdict after, s |
|---|---|---|---|---|---|
| af35f341, before any of this | Slow | 28.5, 6.5 | 3,800 | 798 | 150 |
| 26d891a1, with the archive's changes | Slow | 27.1, 6.4 | 3,700 | 601 | 104 |
| fd7f2a17, with the placement, and 2% stolen | Slow | 28.6, 6.5 | 3,900 | 939 | 137 |
| With the placement, before the pace of 1 ms | Fast | 22.3, 5.6 | 3,000 | 779 | 117 |

**Every run exited 1**, with messages throttled within their share. The times are for a message that was offered, and 4 to 13% did not run. On the fast host the p99 was 41 to 72 ms in 26 of the first 29
seconds, and at most 114. It then collapsed, in a run during which other work took many cores.

**What it costs.** On the slow host the archive now falls behind. Its threads got 1.2 cores in `peak-hour`, where they had got 2.0, and 1.6 in `sustained` for 2.3. Reading the past afterwards took 44 s in place of 16,
and 31 in place of 10. I did not see whether it was the index that lagged, or records that were given up, which is what once [left `bench` with no verdict](snapshots-and-the-archive.md). So these runs
do not show that the archive keeps up. The next thing to try is the idle class for the index alone, and the usual low priority for records.

## Packets

The venue and its generator sent 563,000 TCP segments with data a second, and 166,000 bare acknowledgements. A send on a quiet socket takes 8 to 10 µs. That is spread over
cache misses in the kernel: the table of connections, the file, the timers and the receiver's epoll. The 155,000 quiet messages need 310,000 of the segments however they are sent.
The kernel's part is 3.2 of the gateways' 5.1 cores, and I found no way to spare much of it. **The aim of 2,200 ns a message for each replica was missed.**

| not built | why |
|---|---|
| Suppress the bare acknowledgements | By my reading of Linux, it sends one for every second small segment whatever `TCP_QUICKACK` says |
| Our own TLS record layer, with keys that can be loaded ahead | About 0.3 cores on each side by the profile, for code that a library should own |
| A second thread that writes for a gateway | It moves the work to cores that are full |
| Records and fates made by two replicas | 0.5 cores, and [each other replica would lack old keys meanwhile](beside-the-executors.md) |

## The disk

The seven replicas write about 630 MB a second. Workers write 300 of it, and half of that is the zeros that go ahead of a log until its files are reused, after about 40 s.
On the slow host a batch waited 22 to 29 ms for its sync, on average over the whole workload, and 3 to 5 ms in the small copy.

So I let a busy log reserve its next file with `fallocate`, and read it once to have its pages ready. **That lost** here, but [won on a quiet machine](where-the-peak-hour-goes.md). Each figure is one run on the
fast host, with other work going on, which disturbed the runs with reserved files more.

| mean wait for a sync, ms | zeros | reserved |
|---|---|---|
| `peak-hour` | 3.3 | 147, with stalls of 10 s from the ninth second on |
| The bursts of `big-burst` | 5.7 | 10.7 |

I did not find the cause of those stalls, and it may have been the other work.

## The load generator

This is no gain of the venue's. A quiet message cost the generator about 34 µs, of which 14 were outside the kernel, nearly all of it cache misses.

| change | what the profile had shown, in cores |
|---|---|
| Senders wait in a calendar, and only the next millisecond's in a heap. The draws are the same | 0.12 to 0.21 in one heap of 67,000 |
| Draws are made 16 ahead, and their sender, orders and line are loaded meanwhile. So is the next connection, during a system call | `act` took 0.19, and then 0.10 |
| A thread that is busy with writes draws its turn out to 1.8 ms, and not 0.9 | |
| Heavy senders get as many threads as have cores of their own | Six threads were up to 93% busy, with a lag of 25 ms at p99 |

The first three were timed only together. On the slow host the generator went from 6.94 cores to 6.24, and its lag's p99 from 23 ms to 17. Over half of it is still the kernel's.

Latency still counts from the due time. But **the longer turn gives gateways fewer and larger writes**, so a comparison across commit 951ba2e3 at such a load includes a slightly easier
one. The segments sent a second did not fall, though: they were 493,000 before and 520,000 after.

## Workers

A run of one sender's entries is now looked up once among the unindexed batches, and a table of the duplicate filter starts at the size of the largest of the eight before it. Those had taken 0.12
and 0.05 cores. Together they gained nothing that showed: workers took 3.14 cores before and 3.09 after.

## The idle archive is off again

An independent reading found that it eased every workload: a run no longer showed that the archives keep up. `bench` therefore sets `is_alone` to false. That was not timed, and the figures of 6a85669f were taken with it on.
