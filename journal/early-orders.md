# Proposing orders before their receipts

**The problem.** A cancel was proposed as soon as the leader had it, and an order only with four receipts. That cost an order 7 ms on average, and a
whole round trip from the leader's own region. A take paid it again in its seal, which waits for every lane. Nothing made orders different: four votes imply four disks for any batch.

## What changed

From the first anchor of rules 6 the leader proposes orders early too. A voter of rules 5 takes every order to be certified, and votes for it unseen, so this cannot begin sooner.
The model check has the change of rules. Without the gate it finds a committed batch that can be lost, and so it does if a voter judges by the rules of its previous vote.

These are p50 / p99 in ms in the simulator, on `continental` with no faults. Each row adds one change to the row above.

| | cancel | quote | take |
|---|---|---|---|
| Before | 23.1 / 28.1 | 30.0 / 43.1 | 49.9 / 65.7 |
| Early orders | 23.2 / 28.1 | 23.3 / 28.2 | 42.8 / 58.7 |
| [Idle gateways repeat their watermark](even-blocks.md) | 23.1 / 28.3 | 23.2 / 28.3 | 41.9 / 57.3 |
| [Blocks of half a watermark's round](even-blocks.md) | 22.9 / 28.2 | 23.0 / 28.3 | 40.3 / 53.9 |
| The last two, without early orders | 23.0 / 28.1 | 30.2 / 43.1 | 48.8 / 64.7 |

[quick-pace.md](quick-pace.md) has the runs on real processes.

## What it cost

**Cancels wait behind orders on a full link.** Votes go in order, and orders have no queue at their author. `story/early_orders.rs` sends one worker 100,000 orders a second on a link of 6 MB/s.
These are the other gateways' cancels, in seeds 0 to 2.

| | p99, ms | mean wait for votes, ms |
|---|---|---|
| Rules 5 | 158, 146, 152 | Under 2 |
| Every order early | 221, 198, 210 | 32, 33, 33 |
| Early only by what was certified in the last round trip | 194, 179, 183 | 44, 35, 25 |
| **That, and none while a busy lane's certificates are late** | 141, 149, 169 | 2 or less |

I took the window alone for enough, since its first run gave 113. That was luck. The leader's own copy comes through the same queue, so what has arrived always fits the window.
Only the author's vertices show how long ago a batch was cut. The 150 ms that remain, under either rules, seem to be executors that wait for a certified batch which their replica lacks.

While the machines are full, orders wait as they did. With them early, a flood that workers cannot read made 21,700 messages late, where the test's bound is 20,000. That is one seed.

**Takeovers split.** When the leader's link closed, a replica stopped voting at once. Its last vote then depended on when its worker happened to sync, and the luckiest replica had to be elected, however far away.

| cancels' p99 in the second after the leader is killed, in 18 seeds | over 40 ms | range |
|---|---|---|
| Orders wait | 3 | 29 to 50 |
| Early orders | 10 | 29 to 84 |
| **Early orders, and a replica first votes for the anchors that it has** | 0 | 29 to 35 |

**Three weaknesses came to light** as seeds took new courses.

- A leader that hears nobody sealed a block once the others counted as absent. They could hear it, and committed that seal without their takes, which then waited 278 ms. It now seals only at its deadline, and they wait 194.
- A deaf replica was never struck out while one peer still heard it and the leader did not, as happens on lossy links. The leader now goes by its last vertex. If none came after it went deaf, the strike still waits.
- A gateway left its worker when every link slowed by 30 ms. Its oldest copy used to be an order, which is given a round trip more.

On lossy links, the simulator's quiet cancels in a burst took 33 ms at 1% loss, 75 at 5% and 61 with Reno. Real processes were not run on such links.

## An ambush that went blunt

With orders proposed early, a false certificate harms only where batches wait for certificates. `CertifyWithThree` was then caught in 6 of 48 seeds, which were those with `certify_first`, and the test of
planted bugs demands 8. Its ambush now draws `certify_first` in a third of the other seeds too. The test is unchanged.
