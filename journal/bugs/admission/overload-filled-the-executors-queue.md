# As an overload began, heavy holders' messages filled the executors' queue, so others were late and blocks stalled

**Who found it.** The project's own workload `overrun`, in which 200 holders offer 4 million messages a second.

**How it showed.** From 1,000 to 8,000 messages within their share were `late` in the overload's first seconds, and blocks
came up to 900 ms apart. A trace at each seal showed commits waiting 0.4 to 1 s at the executors, while the leader held
almost nothing back.

**The cause.** Only the pacing of heavy lanes keeps that queue short, and there were six ways round it.

| way | fix |
|---|---|
| Each of a crowd sends under 5,000 a second in a class, so none was heavy before its first throttle | A holder is also heavy beyond its share of 250,000 a second |
| A full gateway reads a flood in bunches over 100 ms apart, and each bunch began as light | For a second after a throttle, only its floor is light |
| Until somebody was throttled, the pacer gave full executors at least 800,000 messages a second | It follows their measured speed once they are 20 ms behind |
| All that a seal waited for went unpaced after 100 ms, however much that was | Full executors get at most 60 ms of work in that way |
| When the leader's own worker trailed the certificates for 8 ms, the whole held lane was proposed | That waits until nothing earlier is held |
| A new leader knew only each lane's last receipt, and proposed all before it as one batch | Every primary keeps the heavy receipts that are not committed |

The first four came from the trace. The last two came from reading the code to explain its jumps.

**What it cost.** In a crowd's first 250 ms, a holder with a few hundred messages a second may wait with it. A worker keeps
128 bytes for each holder, where it kept 64. If the executors fall 20 ms behind in a signal, its cancels come at their
measured speed.

**A bug in the first fix.** Another model's run of `costly` had its busiest maker late by up to 15 blocks. The share of
250,000 made it heavy, behind a flood of takes. That rule now leaves a class alone that keeps to its guarantee while others
are throttled. `a_class_within_its_guarantee` shows it; I did not run `costly` again.

**What is left.** On drafts of this fix, about one run of `overrun` in three had 21 to 153 messages late in the first two
seconds, mostly at one gateway. I did not find why that replica trails. The last version had none in two runs, but one of
three seeds of `saturated` had 11, which I did not trace. Where the host was slow to provide fresh memory, the
executors ran at half speed, the leader was replaced, and thousands were late as before.

**The tests.** `admission/tests/venue/heavy.rs` and `ordering/src/overlap/tests.rs`. Each was seen to fail with its rule
taken out.
