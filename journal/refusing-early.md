# Making a refusal cheap, and finding out what was slow

## The problem

Refusals took 89 to 345 ms at p99 in `flood`, and quiet cancels 3.4 s in `cheat-wake`. Every refusal went
to a worker and back. I suspected a saturated worker behind the gateway's queue.

Sampling each thread's CPU time showed that this was wrong. No worker was over 0.44 of a core. The
generator's threads were at 0.99, and the gateways at 0.88 to 0.96, about 60% of it in the kernel.

- The crowd's connections each carried 666 messages a second, so the generator counted them as light and
  put them on the quiet group's threads.
- A generator thread that was behind wrote for milliseconds and then read for 50 µs. Replies lay in its
  own sockets for seconds, and the venue was blamed.

The generator now sorts by the whole group's rate too, and reads for as long as it wrote.

## Options at the gateway

| option | |
|---|---|
| Run the deficits in each gateway | Not built. Hundreds of gateways would need every holder's use |
| Pass on a fixed multiple of the share | Not built. A holder spread over seven gateways would pass seven times that, which is more than `flood` offers |
| **A short ban after each throttle** (af4d4bc) | The deficit fills during the ban, so no share is lost. The worker sets its length, so the floor test stays in one place |
| **Throttled connections last, with their own budget** (ae6d604) | A flood over many sockets no longer fills the quiet senders' queue |
| Those connections only every 1.5 ms (cbdeb82, removed) | Below |

One run each on a shared 32-core machine; 6 or 7 s of `flood`, p50 / p99 in ms:

| build | refusals | quiet cancels | gateways' cores |
|---|---|---|---|
| before, two runs | 5.3 / 47.6, 3.8 / 36.4 | 28.6 / 40.4, 27.2 / 37.7 | 6.3, 6.1 |
| the generator's fixes, bans and the third queue | 1.9 / 5.8 | 27.5 / 37.1 | 6.4 |
| and rounds of 1.5 ms | 2.9 / 9.9 | 30.2 / 43.1 | 5.8 |

The three changes were measured together, so I cannot say how much of the gain is the venue's. The gateways'
time did not fall: a thread with spare time takes smaller turns, and system calls fill it. In `cheat-wake`,
where no holder is fast enough to be banned, the quiet p99 went from 2,464 to 41.5.

## What I guessed wrong

| guess | what happened |
|---|---|
| With a large share, the random draw among a spread holder's copies is not needed. Without it gateways refused 87 to 93% of a flood themselves | `cheat-pulse` broke `unfair`. In virtual time pulsers swung by 12% without the draw and 3% with it. It is back, and gateways refuse 66% of `flood` |
| A holder under a tiny share could save four messages (951575f) | Quiet throttles in `cheat-wake` fell from 15 to 1 or 2, but at least five of the random small venues broke `unfair`, one of them in the test suite. Reverted |

## Late as counted at the client

Seed 1101 of `lagging-worker` failed in most runs. Timestamps on each block's way out showed two causes. After a
stall, a maker's outcomes used up each turn's budget for writing, so the header left up to 34 ms after the
gateway took it to have gone. And a burst's unread input could be more than the 20 ms that a mark waited.
Short replies now go first, the mark counts from when they have gone, and it waits 50 ms, but only for
connections that are being admitted (e21ed20). The stalls themselves were removed at about the same time,
by a fix to the memory reserve, so the passes since do not isolate this change.
