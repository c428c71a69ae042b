# The pacer was the burst's bottleneck

## Problem

Once the generator requoted as a real maker does, 96% of a burst's cancels removed an order, and the makers' p99 on the released code went from about 35 ms to 89, 144 and 221.
I assumed that the engine could no longer keep up. A profile on separate machines said otherwise: executors were 60% busy, and their work went on for 350 ms after a burst of 200.

The leader held heavy cancels back to keep the *slowest* executor's wait at 5 ms. One seal takes 3 ms and up to 10, and a late wake-up as long, so that signal was mostly noise. Every time it
fired the rate fell, and the news took a round trip to act.

## Options

p99 of all in-share cancels in the bursts of `signal-burst`, in ms, on one 32-core machine, in turn, on 906def1. The first run of each had 1.4 to 2% stolen, the second under 0.2%.

| pacing | all | quiet senders |
|---|---|---|
| Slowest executor, 5 ms (released) | 149, 56 | 55, 39 |
| None | 67, 59 | 48, 41 |
| **Fourth executor, 20 ms** (08cc19c) | **56, 45** | 49, 40 |

Quiet senders gained nothing from the tight target. I expected no pacing to be best for the makers, and it was not. My guess is that the cap of two million a second smooths what a stall has
bunched up. Two runs each cannot show that.

## Where the rest goes

Mean and greatest, in ms, from probes in each stage, in the three bursts of a run with 0.65% stolen:

| stage | calm | in a burst |
|---|---|---|
| From a key's making to its worker | 1.7, 8 | 3.0 to 3.6, 24 |
| One sync | 0.6, 6 | 0.8 to 1.5, 12 |
| From an anchor's arrival to its commit | 10.0, 21 | 11.4 to 13.3, 31 |
| Waiting at the executor | 0.2, 6 | 2.7 to 4.6, 23 |
| A seal | 1.0, 2 | 2.5 to 3.1, 9 |
| From the key's making until it has run | 24.6, 37 | 32 to 38, 59 |

The executor's thread is then about 90% busy: 55% applying entries at 350 ns each, 11% in seals, and the rest in sockets, TLS, decoding and notices. That is the largest gap.
Its roofline is the 140 ns that a cancel takes with a core and its caches to itself. [leaner-cancels.md](leaner-cancels.md) has the first step.

Halving the loops' rest, from 500 to 250 µs, saved 1 ms at the median outside bursts, cost a quarter more CPU, and did nothing for the burst (63 and 68 without pacing). I left it.

## The pace

The same figure on 7912e89, with the pace between a primary's vertices changed:

| pace | p99 | cores a replica |
|---|---|---|
| **2 ms** | 121 (2.6% stolen), 54, 65, 53, 53, 54 | 1.6 |
| 3 ms | 59, 47, 53 | 1.3 |
| 4 ms | 50, 56, 52 | 1.1 |

The burst cannot tell them apart. At 4 ms a calm cancel's median goes from 26 to 31, and quotes and takes, which already miss their targets, get slower. So 2 ms stays.
On 36 crowded machines one run at 4 ms gave 111, against 187 and 154. There every packet is dear, so a pace that follows the cost of a packet is the next thing to try.

On those machines this fix took the burst from 153 / 263 (p50 / p99) to 62 / 187 on f6fc6d5 and 55 / 154 on 075d8f6. The released code gave 120 / 249, 157 / 378 and 156 / 302.

## Cancel-alls

Workers used to guess how many orders a cancel-all would remove, from a list that the executor sent ten times a second, and paced it like that many cancels. Sweeps now cost a constant
([lazy-sweeps.md](lazy-sweeps.md)), and a cancel-all that was held back would kill the quotes that passed it, so all of that is gone.

## One law, from the executors' speed

The pacer had two laws. Outside an overload it began at 80 bytes a µs, or 1.7 million cancels a second, and took 400 ms to rise by a factor of e. So by arithmetic it alone would hold a million
cancels for hundreds of ms, however fast the executors were.

| option | verdict |
|---|---|
| Begin at 400 | On slow machines the first 40 ms of an overload would be 800 ms of work, ahead of every quiet cancel. Not built |
| The measured speed, times the target over the reported wait | The report is 30 ms old, so it would swing. Not built |
| **Predict the wait from what is already proposed, and hold nothing back until that is 20 ms** | Chosen. The overload's law covers the rest |

A calm executor seems slower than it is, since its commits are small and its caches cold. So one with time to spare is taken to be twice as fast as it seems. I began with three times.
In the model of `pacer.rs`'s tests, ten times the load on slow executors then queued for 184 ms at first, and with two for under 160.
