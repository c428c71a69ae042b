# The load generator

## The problem

The main figure is a p99 of a few tens of milliseconds, taken at the client, while the same machine
generates 1.5 million messages a second. Any pause in the generator lands in that figure. A process may
also open only 20,000 files, against 60,000 connections, and the same schedule has to be playable from
many machines.

## What I chose, and why

These were reasoned out beforehand. I did not build and measure the alternatives, because the machine
was never quiet enough to tell them apart (load averages of 50 to 170 on 32 cores, from builds).

- **A random stream for each sender**, not one for the run. A burst is walked whole by every thread,
  which keeps its own senders' draws. So slices need no coordination, and a test shows that a sender
  does the same in any slice.
- **The schedule fixes times and kinds; replies choose the cancel's target.** With no feedback, most
  cancels in `flood` would name orders that had been refused, which is junk and not the file's mix.
- **Heavy and quiet senders on different threads, and handshakes on a third set.** The async client
  spends a task on every message, so it does only set-up, the oracle and the blocks.
- **A gateway of its own for the block stream.** My first plan was to read blocks after the measured
  time. By default a node writes history at 12 MB/s and drops what comes faster for long, so a burst's
  blocks would have been gone. They are read live, through a gateway with no senders. Its replica's
  executor still pays for sending them.
- **The market skew is applied once.** Drawing a sender's markets by Zipf and then weighting them by
  Zipf skews twice, and picking evenly among 30 of 150 gives the first market 3% of the traffic where
  the skew asks for 22%. Dividing each weight by its chance of being drawn comes within 15% in the test.

## What I guessed wrong

**Retry timers ran from the due time.** That looked like the open-loop thing to do. While a connection
was down, all five copies of each key then queued behind it and left back to back. In `fault-kill-all`
on the overloaded machine, 1.9 million keys became 6.9 million copies, and generator lag reached 18 s.
A generator that was behind also inserted timers into the middle of their queue. A timer now starts
when its copy leaves. I have not repeated that run since.

**The drain gave up while copies were still leaving.** A copy sent in its last moment would have counted
as `unanswered`, a safety violation of the generator's own making. Sending now stops 10 s before the end.

**The header follower used the client's reconnection**, whose back-off reaches 1 s. After a restart that
wait would be counted as a gap between blocks. It now polls every 20 ms.

## Figures

All were taken while other programs compiled, so they are for steering only.

| what | seen |
|---|---|
| Set-up of 60,000 accounts, 5,550 connections and 440,000 quotes | 5 to 8 s in most runs, 25 s at worst |
| Generator lag in `signal-burst`, p50 / p99, at load average 65 | 0.3 / 10.9 ms |
| Generator CPU at 1.5 million a second in `sustained` | about 5.5 cores on 8 threads |
| Generator CPU at that rate in `flood`, with sockets backed up | about 1.8 cores; a quarter of it cache misses in the table of keys in flight |

The aim of a lag under 1 ms at p99 has not been shown.
