# Finding the capacity, and committing it

## The problem

The default capacity is more than the machines carry. Each worker lowered its own figure once execution trailed by 100 ms, the
figures differed by up to 30%, and no block showed them. So a real overload broke `unfair`, and quiet cancels stood in the same queue:
`sustained` had a quiet cancel p99 of 864 ms and three takeovers.

## The design

The leader runs one controller, and each seal carries its figure. While there is a backlog, what the executors get done is their
speed; while there is none, the estimate rises ever faster. That is an integrator that cannot wind up, since it never passes what
was measured. Workers' lateness and the wait for replication enter as other backlogs.

The brief's burst must pass, so for 250 ms an overload is admitted in full. No controller can keep that out of the executors'
queue. So the heavy lane now also takes heavy holders' orders, and in an overload the seal passes it. The alternative was for a worker to
leave heavy batches out of its watermark while it throttles. That never makes an in-share message late, but the seal would still wait for all that came before the
first throttle, which is most of the queue. I did not build it.

## Runs

One run each, on a 32-core virtual machine that also runs the generator. `sustained` is its first 8 or 10 s, with a floor of 500,000 in the first
row and 400,000 after. `overrun` offers its crowd 1.4 million a second with a floor of 400,000, except in the first row.

| design | workload | exit | executed a second, once settled | quiet cancel p99, ms | stolen |
|---|---|---|---|---|---|
| The backlog as it is now, held to 12 ms; the pacer aims at 6 ms (a draft of fb14012) | `sustained` | 1: 18 `late` | 520,000 to 560,000 | 116 | 0.7% |
| | `overrun` at 4 million | 1 | 170,000 to 260,000 | 1,164 | 3.6% |
| The least backlog in 25 to 50 ms, held to 6 ms; the pacer follows what was run (fb14012) | `sustained` | 1: 24 `unfair` | 630,000 to 780,000 | 140 | 2.0% |
| | `overrun` | 0 | 390,000 to 530,000 | 117 | 0.3% |
| Speed by busy time, and a gentler drain (43ff43d) | `sustained` | 1: 19 `unfair` | 740,000 to 860,000 | 203 | 2.7% |
| | `overrun` | 1: 2 `late`, 5 `unfair`, a gap of 256 ms | 390,000 to 470,000 | 187 | 5.1% |

Each row changes several things and had another host, so none is measured by itself, and the last is not shown to be a gain. No run meets the goal of
1.5 times `calm`'s p99, and I have no run at a fixed capacity to compare with. What breaks `unfair` is a holder whose demand is near a level that moves
with the figure. Both `overrun`s at 1.4 million had one takeover, whose cause I did not find.

On the last design `signal-burst` throttled nobody, with an in-share cancel p99 of 50 ms in the bursts and 4.3% stolen. `signal-overload` and ten `cheat-*` workloads exited 0.

At 4 million the generator fell 2 s behind and took the
cores from the venue: that run says little, but that the workload needs separate machines.

In virtual time, executors of 300,000 a second that are offered twice that have a figure within 300 ms. The venue then uses over 95% of
their speed, also after it is halved and doubled, and gives the limit up within a second (`tests/venue/capacity.rs`).

## What I guessed wrong

| guess | what happened | now |
|---|---|---|
| A backlog over the target means too much load. | Seals and late wake-ups make one of 15 to 40 ms that empties by itself. | Only the least backlog of a span counts, as in CoDel. |
| The old pacer would do with a tighter target. | In `costly` its rate fell, and it held batches for 9 s while the executors' wait was often 0. | In an overload it follows their measured speed. |
| What executors ran is their speed. | After a stall they idled while the pacer held 100 to 450 ms of work. | The rate is divided by the time that they were busy. |
| The figure can be given back once it is little used. | Rations that had gone stale kept admission far below it. It was given back in mid-overload, again and again. | It is given back when nothing is throttled, and workers renew rations. |
| A backlog should be worked off fast, over 250 ms. | The figure swung between 390,000 and 870,000. A holder near the level could not use the peaks, and another got 10.7% too much. | 450 ms. At 600 the model no longer settles in its 1.5 s. |
| Any fast holder can wait in an overload. | Served makers stood behind the costly holders, and were late. | In an overload only a holder that is throttled is heavy. |
