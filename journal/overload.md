# An overload costs only refusals

## The problem

On links of 10 Mbit/s the venue collapsed: one to three blocks a second, 52 new terms in 20 s, and 88% of the makers' cancels in doubt. A review of the design named four causes, and an independent
test of the links, by a model that had not written them, showed all four on real processes.

| cause | rule that ends it | where |
|---|---|---|
| Work was accepted with no bound in time | A worker refuses heavy copies once they would wait about 770 ms. A flood for another replica's worker waits at the gateway, and not in its socket | `heavy_queue.rs`, `waiting_room.rs` |
| The signal read zero in the worst overload | Silence keeps a backlog as it was. A queue has no floor of 100,000. A backlog at every loaded replica counts, however few those are | `stage.rs`, `heavy_lanes.rs` |
| Full was taken for failed | A full worker stays fit. On full links a leader and an executor get more time, a batch is certified first, and no second executor reports | `pace.rs`, `gateway/cluster.rs` |
| Control had a fixed cost | The leader sets a pace that its links carry | `pace.rs` |

Real kernels showed a fifth, which the simulator's TCP lacks: BBR and the copies over UDP both go on overfilling a short buffer.

All real runs below were single, of the optimised development build, on a machine whose load average was 20 to 340. Only differences of several times say anything.

## Each step

Three makers offer 40,000 cancels a second on links of 10 Mbit/s, on real processes. The first row is from the independent test, over 20 s, and the others cover 7 s.

| design | quiet cancels' p99 | new terms | makers in doubt | lost packets |
|---|---|---|---|---|
| 0.6.0 | 11% within 1 s | 52 | 88% | |
| The four rules | 2,971 ms | 17 | None | 14 to 24% |
| That, Reno on full links, no copies there, and certifying first | 191 ms | None | None | 1 to 2%, after 7% in the first second |
| **That, with a stricter sign of an overrun link** | **173 ms** | None | None | 1 to 2% |

The independent test's own scene, of 20 s, then had a p99 of 139 ms, no new term in the flood, and nothing in doubt. Those three changes came together, and I did not tell them apart. In the second row a copy was still given 5 s before it was in doubt. See the wrong guesses.

Twenty-one holders that offer 33,000 a second on such links are all within their floors, and so were light.

| design | quiet cancels' p99 in the worst second | takeovers | in doubt |
|---|---|---|---|
| The last row above | 4,260 ms | 7 | 32,000 |
| That, and no second executor, and all over their floors are heavy while the pace is slow | 2,556 ms | 10 | 40,000 |
| **That, with floors as at a capacity of 20,000, no floor of 100,000, and 200 ms more for probes** | **274 ms** | 1 | None. All of it ran |

## The pace

| option | result |
|---|---|
| Propose nothing while a quorum's sockets hold two windows | Not built. BBR keeps windows of 400 KB, which are seconds on such a link |
| A pace in proportion to the delay | Not built. A route that grew by 40 ms would cost every cancel about 20 ms more, for five minutes |
| Double it when links are overrun, and halve it in 1.5 s | Simulated. It walked back into the collapse every few seconds: 16 terms in 11 s, and a p99 of 604 ms |
| **Slow down at once, and then keep a queue of 5 ms** | Kept. 3 terms, all in the first half second, and 254 ms |
| A pace for each worker by its own links | Not built. The leader's port fills first, and one controller is enough |

A delay alone never slows the pace. It takes bytes that wait longer than TCP's own round trip explains, without the connection's longest stall. My first measure of that counted a pause of the
primary's own, and would have slowed the venue for a second after every hiccup of a busy host.

Leading is what fills a narrow port, so every follower looks better placed, and the lead went round for ever. A leader that inherits a slow pace now keeps the lead.

## The door

A heavy batch cannot be dropped once it has its place, so the bound goes by a forecast: what waits, over the rate at which it leaves. Keeping copies uncut until they can leave would be exact. I did not
build that, since it needs a second queue, and the watermarks would have to wait for it or pass it.

The forecast is believed only after 190 ms, since a burst on cold connections looks hopeless for its first few round trips. So a flood of ten times leaves about 2 s of work, and the last of that is answered in doubt,
though it runs. Until a lower capacity holds, the refusal is `Unavailable`. Where the offers fit in half of the ceiling, the contract does not excuse that.

## The release of the capacity

A stage that has caught up, and runs a quarter faster than its remembered speed, now forgets that speed quickly. These are the milliseconds for which a model throttled with no backlog, after three kinds of slowness.

| memory | ms |
|---|---|
| 500 ms, as it was | 912, 723, 974 |
| 100 ms | 442, 383, 465 |
| **40 ms** | **293, 263, 312** |
| 20 ms | 237, 211, 251. Not kept, since the figures that it follows are means over 80 ms |

`peak-hour` was not run with it.

When links of 40 Mbit/s were lifted in a simulated flood of ten times, the old probe found the full rate after about 2.3 s, and one five times as bold after 1.5. The one that is kept lies between them. A real run
then showed a limit being lifted in mid-flood, since sockets hide a queue at first. So the offers must now fit for half a second.

## The stories that flipped

A burst at 100 Mbit/s had a spike of 85 to 194 ms after its end in half of the seeds. The last worker with a queue no longer waited for a link whose window had shrunk, so that link's executors lacked
committed batches. A worker whose port is full now waits for every link that moves, unless its replica is catching up. The p99 was then 37 to 44 ms in all of 24 runs. In five seeds of a flood in which the leader dies it was 72 to 89 ms, where it had been up to 535.

## What I guessed wrong

| guess | what happened |
|---|---|
| A copy that is in line at its worker can wait 5 s for a verdict | The protocol promises the first verdict within 2 s. It now gets nearly all of those |
| A leader's patience must fall by halves | Written, and never switched on. The leader's told pace did that job |
| Batches of 4 KB and a window of two packets would spare a short buffer | A fifth more ran in the simulator. On real processes the p99 was 644 and 588 ms, against 708. Not kept |
| A queued heavy lane should be certified before it is proposed | Within the noise, in both. Not kept |
| Second copies of batches are what overfills the port as a flood begins | Without them the p99 was 333 ms, against 349. They stay |
| A gateway can tell narrow links from a worker that keeps saying that copies are queued | Lossy links with Reno look the same, and there the second executor's reports help: the calm p99 went from 48 to 125 ms. Workers now say that the pace is slow |
| A worker should follow its own primary's pace | One lagging replica then told its gateways to stay, and two seeds broke `late`. Workers follow the leader's alone |
| The gates that this replaces could go | `NarrowLinks` still serves links that carry the pace and not the light batches. Nothing was deleted |

## What is left

- **The first second.** When links narrow, or a flood of five times or more begins on 10 Mbit/s, quiet cancels take 0.4 to 1.3 s, and blocks stall. Each connection must first lose eight packets to give up BBR.
- **One region at 10 Mbit/s a node still collapsed,** in one run at a load average of 500: 22 new leaders, and 41% of its makers' cancels in doubt. I did not trace it. Three narrow links slow no pace, and a follower
  takes in about 12 Mbit/s at the usual one, so those primaries most likely cannot keep up. With 50 Mbit/s for a whole region, an earlier build had no doubt and no new term, and a p99 of 220 ms.
- The script's changes of route ran once, at 40 ms and at a load average of 270 to 500. Every cancel ran, and the latencies say nothing.
- In the simulator three leaders fall before the pace is slow. Its acknowledgements meet no queue, so followers get no warning there.
- On simulated disks of 10 MB/s, quiet cancels' p99 in a flood is 340 ms, and calm takes 3 s to return. The window's least rate is 1 MB/s for each of seven lanes.
- A queue that forms only on the far links, behind a deep buffer, is bounded at about 240 ms, and not kept short.
- Nothing here has run on separate machines.
