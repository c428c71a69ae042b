# Where a message's time goes

**The problem.** Slow disks doubled the p99 and no metric named them. Speed work had only the client's total to steer by, and
each study added throw-away stamps to every node. Those needed one machine, since they compared clocks across processes.

**What was needed.** Stages that add up to the client's latency, by class, at almost no cost. The cores have no clocks, hosts'
clocks disagree, and release 0.5.0 must be able to read every message.

## Options

Only the last was built. The others fell on reading the code, so they have no numbers.

| option | why not |
|---|---|
| Stamp sampled keys at every node, and join the stamps | It needs one clock, and gives an operator nothing |
| Carry times with each message | It changes batches and notices, and adds bytes to the busiest links |
| Use the venue's clock and the entries' stamps | A tick is 2 ms, and most stages are shorter in a calm venue |
| Time the pacer and the proposal at the leader | The trips to and from the leader are then only a remainder, and the leader knows lanes but not classes |
| **Time everything at the message's own replica** | Chosen |

The replica whose worker took a message sees each step of its way: its own receipt, the anchor, the commit and the run. It even
sees the leader's choices. An anchor comes with the leader's receipts, so a batch that the leader has and does not name was held
back: by the pacer if its lane is heavy, and otherwise for want of a certificate. The pacer itself needs no hook.

The primary knows only lanes, and a heavy lane mixes all classes. So it hands its times to the executor in a field of `Committed`
that is never encoded, since the two share a process. The executor reads the classes of the first 32 entries of each of its own
replica's batches. A message of its own would have moved every seed of the simulator.

## Do they add up?

In the simulator, on `continental`, with every node on a clock of its own. The 0.5 ms that is missing is in links that no stage
covers. `story/stages.rs` holds each sum to 5%.

| planted | class | the stages that grew, ms | sum | at the client |
|---|---|---|---|---|
| Nothing | cancel | | 20.7 | 21.2 |
| Nothing | take | | 47.6 | 48.0 |
| Disks that take 8 ms | cancel | `sync` 12.1, `vote` 23.5 | 41.0 | 41.5 |
| Workers' links to executors lag by 40 ms | cancel | `batches` 31.5 | 51.9 | 52.3 |
| Full executors | cancel | `engine` 28.8, `queue` 17.8 | 67.9 | 68.2 |
| A heavy burst at slow executors | cancel | `pacer` 35.8, `queue` 13.3 | 78.4 | 78.8 |

On real processes, in 7 s of `signal-burst` with one burst, which kept every promise. It is one run of a quick build, with nothing
stolen and 6 of 32 cores in other use. Means are in ms.

| stage | cancel | quote | take | cancel in the burst |
|---|---|---|---|---|
| `generator` | 0.62 | 0.38 | 0.37 | 0.80 |
| `unread`, `gateway` | 0.63, 0.32 | 0.55, 0.16 | 0.56, 0.17 | 0.69, 0.44 |
| `to_worker`, `batching` | 0.61, 0.85 | 0.45, 0.73 | 0.47, 0.76 | 0.72, 0.92 |
| `sync` | 1.87 | 1.73 | 1.75 | 2.00 |
| `proposal` | 12.33 | 13.38 | 13.81 | 12.51 |
| `certificate`, `pacer` | 0.19, 0.39 | 7.08, 0 | 7.23, 0 | 0.04, 0.65 |
| `vote` | 9.05 | 8.71 | 8.33 | 9.34 |
| `batches`, `queue` | 0.01, 1.62 | 0, 0.41 | 0, 0.73 | 0.02, 2.39 |
| `engine` | 0.80 | 0.45 | 0.51 | 1.17 |
| `seal` | 0 | 0.16 | 22.76 | 0 |
| `reply` | 1.48 | 0.92 | 1.29 | 1.91 |
| `other` | -0.88 | 0.09 | 0.29 | -1.35 |
| At the client | 29.90 | 35.21 | 59.04 | 32.25 |

A cancel's stages come to a little more than the client saw, probably because the quicker of two executors answers it.

In an overloaded `big-burst`, with 13 cores in other use, a cancel took 373 ms and its stages came to 398. The pacer had 234 of
them and the executor's queue 54. In a run that collapsed, with over a million refusals, `other` was from -25% to +50%. Executors
time the attempts that they then refuse, and the client only what ran.

## Cost

At 40,000 messages a second, in a development build, `perf` put 74 of 24,870 samples of the nodes' main threads in the functions
that time stages: 0.4% of a gateway's, 0.1% of a worker's, 0.3% of a primary's and 0.4% of an executor's. That leaves out a few
inlined lines, and two system calls: one for each full read of a busy socket, and one before a sleep that follows a long turn.

## Wrong guesses

- **That an executor reads a commit at once.** With full executors the stages came to 23 ms of 67. Commits had waited unread
  behind a long poll, and the simulator did not say when a poll ended. A commit now carries the primary's time.
- **That the length of a wait shows whether it slept.** `unread` needs to know whether input came during a sleep, or before it while
  nobody watched. A limit of 20 µs was wrong on a busy machine. After a long turn the poller now looks once without sleeping.
- **That the clock can be read after a wait.** A process is often stopped on its way out of the call, and the whole stall then
  seemed watched. A test of a stall of 500 ms failed 7 times in 12 before these two fixes, 4 in 16 after the first, and 0 in 20 after both.
- **That a burst is over after 500 ms.** In an overloaded `big-burst` 52 ms of a cancel's 437 were in no stage, and the slowest
  had ended after that. The time is now extended while gateways still hold 2% of the burst.

The kernel's timestamps of arrival were not tried. TCP gives merged segments the time of the last, so a client's pings would hide
the very stall that they were sent in.

## What it cannot tell

`sync` runs beside the trip to the leader, so a slower disk shortens `proposal`. `proposal` includes the wire, and a leader's
worker that reads late. No stage covers the time for which a primary leaves its worker's receipt unread, nor a client that reads
late. With 400 runnable threads on 32 cores, `other` was a sixth of the total.
