# Where one machine's time goes, before and after the changes for the peak

[The same on separate machines](the-peak-on-separate-machines.md) has the table by machine, and the long tail.

## The question

The same build answered a million cancels two to five times as fast on one host as on another, and `peak-hour` and `sustained` broke promises on both. What is the time spent on, and what stands in the way?

All seven replicas and the load shared 32 virtual cores and one disk. The *fast* host is a Zen 5, and the *slow* ones are Zen 3. Times are in ms.
**The fast host's own speed changed by the hour, with nothing stolen:** 0.6.0 had a p99 of 121 in `big-burst`, and 38 to 48 two hours later. Builds had been paused in the first case, and had ended in the second. So compare only runs in turn.

**The limit** is the floor, which has the same distances and one sync: a median of 20 and a p99 of 24 for the peak, and 22 and 27 for the million on a slow host. One executor's thread needs about 280 ms for the million there, which allows a p99 of 120.

## The table

A cancel's stages are means, in the bursts for `big-burst`. "Before" is ab3ed8d3, or on the slow host 13fc3daa with its changes switched off. "After" is b13ca13a on the fast host, and 09f35912 on the slow. They did not run in turn. [performance.md](../docs/performance.md) has runs that did.

| | `big-burst`, fast: before | after | slow: before | after | `peak-hour`, fast: after | slow: before | after |
|---|---|---|---|---|---|---|---|
| Stolen, % | 0.0 | 0.0 | 3.5 | 0.0 | 0.0 | 10.5 | 0.0 |
| **A cancel, p50 / p99** | 37 / 64 | 29 / 45 | 191 / 374 | 130 / 246 | 29 / 40 | 110 / 3,985 | 41 / 122 |
| The p99 over the floor's | 2.5 | 1.9 | 14 | 9 | 1.6 | 166 | 5 |
| The generator | 2.4 | 1.7 | 5.3 | 3.8 | 1.6 | 9.9 | 3.0 |
| Unread at the gateway | 0.4 | 0.4 | 17 | 1.5 | 0.6 | 4.5 | 0.9 |
| To the worker | 1.4 | 0.5 | 15 | 13 | 0.5 | 7.1 | 1.0 |
| Sync, with the heavy queue | 3.3 | 1.4 | **68** | **21** | 1.6 | 16 | 5.0 |
| Proposal and votes, which are mostly the wire | 22 | 20 | 35 | 30 | 20 | 32 | 24 |
| The pacer | 0.5 | 0.2 | **31** | **40** | 0.1 | **102** | 0.5 |
| The executor's queue | 6.4 | 1.1 | 16 | 16 | 1.5 | 44 | 6.2 |
| The reply | 1.5 | 1.0 | 7.4 | 2.8 | 1.3 | 8.2 | 2.6 |
| A take's wait for its seal, over the whole run | 28 | 17 | 39 | 35 | 21 | 108 | 37 |

These are cores in steady seconds of `peak-hour` on the fast host, before the changes, from `perf` and the scheduler's counters. A fifth of the machine was idle, nearly all of it on the cores that executors and gateways have to themselves.

| threads | computing | sending and receiving | files | fresh memory | waiting for a core |
|---|---|---|---|---|---|
| The generator | 2.3 | 3.0 | 0.3 | | 3.0 |
| Gateways | 1.6 | 2.9 | | | 0.1 |
| Executors, and their couriers | 4.1 | 0.2 | 0.1 | | 1.9 |
| Workers | 2.1 | 0.6 | | | 2.3 |
| Primaries | 1.0 | 0.3 | | | 2.7 |
| Logs and archives | 2.2 | | 1.4 | | About 6 |
| Touching memory | | | | 0.4, and 3.3 in the worst second | 1.5 |

In those seconds the seven gateways' mean cancels took 28 at best, 32 at the median and 35 at worst. The last were the four in the regions with two replicas, which have half as many clients again.

## Each change by itself

These are 24 s of `peak-hour` on one slow host, with switches in one build. Each is one run, and the stolen time differs, so trust only the large steps.

| build | stolen, % | cancels, p50 / p99 | seal | exit |
|---|---|---|---|---|
| None of them | 10.5 | 110 / 3,985 | 108 | 1 |
| [The reserve of memory](memory-before-the-load.md) | 9.6 | 133 / 996 | 154 | 1 |
| That, and the lighter generator | 3.1 | 61 / 473 | 70 | 1 |
| The reserve, and [exact watermarks](bugs/gateway/watermarks-waited-for-empty-queues.md) | 0.9 | 50 / 134 | 58 | 0 |
| All three | 2.8, 3.7 | 52 / 146, 59 / 305 | 56, 83 | 1, 1 |

**The generator's gains are none of the venue's.** It reserves its history's pages before the load, and a busy thread no longer sleeps in its poller, where each reply woke it at a tenth of a gateway's time. That saves it 0.5 to 0.6 cores, and a gateway 0.1 to 0.2.
It adds about 1 ms to a burst's cancel on the fast host, since the generator's own wait rose from 0.8 to 1.7. Its latency shows no gain.

[Smaller snapshots](lighter-archives.md) were not timed alone at the peak. With everything, a whole run writes 21 GB, where 0.6.0 writes 33 to 36.

## Late cancels in the big burst

I first blamed the gateways, since late runs had lain unread for longest. That was wrong. A log of the seals showed [a short block before a forced one](bugs/ordering/a-short-block-made-a-burst-late.md) in the late runs. Each row is six runs on a slow host, in turn within its half.

| option | runs that were late | p99 |
|---|---|---|
| As it was | 3 | 200 to 335 |
| A gateway reads busy connections for up to half of its time | 1 | 207 to 304 |
| It holds a watermark for 150 ms, and not 50 | 1 | 235 to 297 |
| Both | 3 | 250 to 305 |
| As it was, on another host | 2 | 167 to 301 |
| Blocks of 100 ms while the pacer holds | 1 | 215 to 302 |
| **That, until a round trip after** | 0 | 183 to 246 |
| The same with 140 ms | 0 | 195 to 301 |

The chosen rule was then late in one of three more runs, with a block at its limit again. **So it makes that rarer at best.** It also took a seal from the start of a simulated flood, which stalled the next. It now begins a round trip later and leaves floods alone, and
that form has not run on a slow host.

## What stands in the way

- **On slow hosts, the executor's thread.** `big-burst` spends 55 to 80 ms in the pacer, the executor's queue and the heavy queue, and `sustained` holds executors and their couriers at 7.5 cores for 1.2 to 1.4 million a second. A third of a burst's executor is
  loading keys and orders that miss the cache. Cold memory is not the cause: the reserve changed nothing there.
- **Throttling costs more than running.** On separate machines a throttling executor took four times as long for a message, so a lost region at the peak held the venue at a fifth of its load. That was not profiled.
- **A gateway's packets.** A quiet message costs two system calls, and the kernel is three fifths of a gateway. Bare acknowledgements alone are a ninth. I sent no fewer pings, and a gateway that has just started is still called slow.
- **A shared disk.** Beside builds, it slowed to 350 MB/s after a few gigabytes, with syncs of up to a second, and the peak then dived whatever the build.

The fast host carried 2.5 million a second for 20 s and kept every promise, in one run. On the slow one `sustained` now stalls in every run, where 0.6.0 stalled in one of three. I did not trace that.
The long blocks for bursts are a suspect, since its pacer holds all the time. Five million accounts, twice `peak-hour` and a thousand gateways were not tried.
