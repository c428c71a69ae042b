# Telling a stall from an overload

## The problem

[The rule for capacity](one-rule-for-capacity.md) saw only a backlog, and took any that stood for 250 ms for an overload. Three runs showed what that cost.

| run | what happened |
|---|---|
| `peak-hour` on 37 machines | It carried 800,000 a second until the first price jump. The capacity then fell to 512,000, and stayed at 650,000 to 770,000 to the end |
| `peak-hour` on one machine, whose disk was slow for 6 to 10 s | The capacity fell to 90,000 to 150,000, though that hardly lessened what was written |
| `peak-hour` on 37 machines, with a region lost for 20 s | The capacity fell to 12,000 to 50,000, and was still there 300 s later. Executors were full with 130,000 a second, and 45% of their time was the ledger's |

Each is a state that feeds itself.

1. The limit is nine tenths of the speed, and throttling slows the executors. So a load that had needed 85% of them never fitted again.
2. A stage that is slow for another reason delivers what is admitted. That was taken for its speed, and each cut called for the next.
3. A holder that seldom sends is admitted at any capacity. Below their total, a cut refuses nothing more, and gives each of them a debt to keep.
4. After a stall the executors' speed could rise only with the work that the pacer let through, and the pacer went by that speed. In the simulator they were 36 to 69% busy for
   over a second, while the stall's backlog waited.

## The rule

Workers already send their primary the offered rate, to pass on to other shards. The primary now reads it, so no message changed. It remembers the highest load that the venue has kept up with for
a second. Up to 15% more is *usual*. [admission.md](../docs/admission.md#capacity) has the rules that follow from that, one for each of the four states.

| option | verdict |
|---|---|
| Keep the *speed* from before the flood | Not built. A stall counts as busy time, and cost is no measure of time. The load that was carried is a fact, and needs neither |
| Use that load as a floor for the limit | Not built. A limit at the offered rate still throttles, and wakes the ledger |
| Lift the limit whenever the load is usual | Machines that stay slower would be flooded every few seconds. So a second lift needs a measured speed that is enough |
| Count a load as carried only with no backlog at all | Busy executors are seldom quite without one. 30 ms is allowed, which a load 2.3% over the speed passes before its proof |
| No limit under a usual load until 750 ms wait | **Lost.** See below |
| **Until 400 ms wait, or 100 ms for 3 s** | Kept |

## What each part did

These are single runs, and the hosts differed. None of the real ones has the last two changes, which are the 400 ms and the pacer's speed.

| run | before | with the usual load | and the floor for a crowd |
|---|---|---|---|
| A region lost for 20 s in `peak-hour`, on 37 machines | The collapse, twice | A capacity of 390,000 to 510,000. The ceiling was back 50 s after the region | 300,000 to 330,000 ran, with a replica 55% stolen. The ceiling was back after 40 s |
| 1.5 million a second on those machines | 540,000 to 820,000 ran | | 800,000 to 1,000,000 |
| `costly` | The capacity fell to 1,640,000 in the sweep | | It stayed at the ceiling |

So the floor for a crowd is not shown to gain anything on real machines. Only its model needs it.

**Ten minutes of `peak-hour` still did not hold** on the 37 machines, with a store, readers and a lost region. That run lacked the last two changes, and its median replica had 7 to 29% stolen.
It ran 510,000 to 770,000 a second before the loss, where one run of the old rule had held 800,000 for three minutes. Afterwards it ran 170,000 to 510,000, and one replica was not back after 280 s. There was no collapse,
but a message took about 3 µs while the venue throttled, against 1.1 before. That cost stands in the way now, and no rule for the capacity removes it.

**The limit of 750 ms was wrong.** On one 32-core machine with 4.1% stolen, which only at times carried `peak-hour`, the full rate came back three times, where it used to stay down.
But 9.9 million messages were late, 7.9 million were throttled, and cancels' p99 was 10.7 s. The old rule had 215,000 to 507,000 late, on other hosts. With over about 400 ms queued, three blocks cannot hold the backlog,
and every maker's message is late until a limit comes. Patience is free only below that.

A slump to a quarter of the speed for 250 ms throttles nobody in the simulator, but makes 108 of 39,020 messages late. Half the speed for 600 ms keeps every promise.

## Where the workloads stand

One 32-core machine, the quick build, and the rule before its last two changes. Latencies are quiet cancels' p99 in the worst second.

| workload | exits | stolen, % | ms | what is left |
|---|---|---|---|---|
| `saturated` | 0, 0, 0 | 0.9, 0.0, 0.1 | 154, 105, 164 | It carried 750,000 to 900,000 a second. Its floor of 480,000 was not measured again |
| `fault-one-way` | 0, 0, 0 | 0.3, 0.0, 0.0 | 125, 127, 161 | |
| `crash-closers` | 0, 1 | 0.3, 0.1 | 270, 291 | 588 late, in the second of the crash |
| `tenfold` | 1 | 0.0 | 101 | One window, which begins as the flood ends |
| `costly` | 1 | 0.1 | 171 | `unfair` 242. In the sweep, probers got 15% over their part and granters 15% under |
| `overrun` | 1 | 0.5 | 639 | `unfair` 30, `late` 196, and 4 refusals that came too late |
| `fault-no-quorum` | 1 | 1.2 | | The first block came after 411 ms |

**`tenfold` has no dive.** Its executors ran 830,000 to 890,000 a second, and the capacity was 640,000 to 780,000. Its one breach is the window from 9.0 s, when the flood is due to end. It was offered
183,797 and admitted 160,309. The difference is 2 ms of the flood. The checker ends a slice where a group is due to stop, but sorts copies by when they were really sent, and the generator was 22 ms late at p99.
So the flood's last copies fall in a slice of 100 ms whose capacity they fit, though they are far over their shares at that moment. Ending the slice at the group's last copy would
follow the promise's words more closely. I did not make that change, since it turns a failure into a pass and needs an independent reading.

**`overrun` still dives.** Its first 750 ms of backlog held the capacity at 375,000 for two seconds, on executors that ran 650,000 a second and were over 90% busy. So the cut wasted little of them, and the cause is what the first
half second lets in. They are also slower than its floor of 700,000. The executors' one thread stands in the way of both `overrun` and `sustained`.

**A cold start was not improved.** In that run the restarted primaries had their first link 84 to 137 ms after they started, and their last after 158. The fourth replica had caught up after 394.
[The five round trips](catching-up.md#where-a-cold-starts-time-goes) after the last link are unchanged. `rolling-restart` and `connections` were not run.

## The tests

Five of the model's new tests fail when the finder is not told the offered rate, which is the old rule. Two more pass either way. They guard against the new rule's own danger, which is a
limit that keeps being lifted from machines that stay too slow.

Seed 41041229 of the simulator throttles 16 takes within their share, just after an outage of 6 s in a storm. It passes on bfccfa7f. It fails in the same
way without [the ledger's fix](room-in-a-flood.md), and is not traced further.
