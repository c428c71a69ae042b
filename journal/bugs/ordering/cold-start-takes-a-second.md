# `fault-kill-all` breaks `stalled`, since loading and replaying take about a second

**Found by** that workload. Release 0.1.0 passes it, under a checker that gave 1 s from when the last process had been started. Today's
counts from the first, and from before `bench` had wiped any disk.

**Where the time goes.** One run of `7d189d1`, at high priority on a busy machine:

| from the start, s | what |
|---|---|
| 0.15 | The primaries are linked |
| 0.28 | One has been elected, and four have caught up |
| 0.3 to 0.47 | Executors have loaded snapshots of about 50 MB |
| 0.84 | The first has replayed. In a profile, executors were computing for about three quarters of that time |
| 0.97 | A client sees a block |

No timer or redial is on that path, but for one shortest block and a heartbeat after the replay.

**Fixed.** `bench` wiped disks only as it restarted their nodes, and held up other starts meanwhile. A fault of 1 s lasted 1.8 s, and the
checker charged that to the venue. It now swaps a disk while its node is down. Only the workload's own report showed that.

**Tried, and dropped.** Snapshots three times as often, at moderate load. In two runs of a development build the first blocks came after 1.08
to 1.47 s, against 1.13 and 1.21 in one run without. Some replica was then always writing one, and more messages were `late`. The machine was
too busy to show a small gain.

**Still open.** The workload still breaks the limit of 1 s on the whole start. That needs a quicker load and replay.

A later run on a quiet machine made its first blocks after 750 and 831 ms, where 461 and 680 were allowed. Nothing else broke: its
late messages had been [the generator's mistake](../testing/late-counted-from-before-a-cold-start.md).
