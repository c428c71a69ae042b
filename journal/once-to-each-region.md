# Sending a batch to each region once: built, and not kept

## Problem

A worker sent each batch to all six others, so four or five copies crossed between regions. At the brief's load that was 16 of the 25 MB/s that
cross, and clouds charge for them. One copy for each region would do, if a worker there passed it on. The condition was that this costs a cancel under 2 ms.

**It does not meet that condition, so it is not in.** [The patch](once-to-each-region.patch) applies to 776e7560.

## The design

`worker/src/fanout.rs` sends a batch of **orders** to one worker in each other region, with the names of its neighbours. That worker passes it on before it
stores it. Each author chooses another, so all share the work. The message is new, so this begins with rules 6.

The worker in the middle may freeze, limp or lose its link to a neighbour. One rule covers all of that: once any worker of a region is late with a
receipt, each gets its own copy, for a second at first and longer after each relapse. The neighbour fetches what was under way. For that, `repair.rs` now
asks whether *the way that a lane comes* is still heard, where it asked about the author. So a slow or lossy region gets what it got before, and never more.

## With heavy cancels

The first version passed heavy cancels on as well. It is the same code with `lane.kind != LaneKind::Cancels` in `Fanout::send`.
These are quiet cancels' p99 in the burst, in the simulator's `narrow` stories, one seed each, before links sent copies in datagrams.

| links | straight | passed on | MB between regions |
|---|---|---|---|
| Perfect | 25 | 25 | 108 to 93 |
| 0.1% lost | 41 | 50 | 110 to 94 |
| 1% lost | 47 | 68 | 107 to 98 |
| 1% with Reno | 106 | 335, and a stall | 108 to 101 |
| 100 Mbit/s a node | 64 | 184 | 109 to 103 |

On perfect links it looks free. I did not trace the rest, but there are three likely causes. Both workers of a region miss the same packet, so neither can help the other.
The connections that were idle have no window when a burst makes the author use them. And the author's heavy queue sees only its own links. Bursts are also a small part of a month's bytes.

## Orders alone

Release builds of one commit with and without it, in turn on an idle 32-core machine. Runs in which over 2% of the time was stolen are marked.

| | straight | passed on |
|---|---|---|
| `real-loss-0.1`: MB between regions | 252, 232, 234 | 204, 202, 202 |
| Between replicas of one region | 95, 101, 103 | 132, 136, 147 |
| Cancels' p99 in the burst, ms | 422, 55, 65 | 103 †, 53, 55 |
| Quiet senders' quotes, median | 38.7, 39.3, 39.3 | 41.5 †, 40.1, 39.7 |
| `signal-burst`: cancels' p99 in the bursts | 39, 40, 33 | 71 †, 40, 35 |
| Workers' cores | 2.65, 2.59, 2.24 | 2.71 †, 2.67, 2.51 |

† 2.6% and 11.9% were stolen.

So it saves 14% of all that crosses, and costs a quote under 1 ms and workers a few percent of their CPU. A cancel's cost is within the noise. That is well short of
half: cancels are nearly half of the workers' bytes, and they go straight.

## In a fault

I had meant to keep that version. Then the simulator's `timings` ran. These are cancels' p99 in the second after the fault, in ms.

| fault | the test's limit, which it keeps without the patch | passed on |
|---|---|---|
| A far replica freezes | 35 | 71 |
| The leader is killed, on a crowded host | 55 | 56 |
| The leader freezes | 55 | 64 |
| The leader cannot send | 60 | 62 |
| Three replicas are cut off, on a crowded host | 100 | 117 |

I had reasoned that cancels go straight, and so lose nothing. But an executor runs commits in order, and needs the orders' batches too. The likely cause is that the neighbours
of a frozen worker lack those until they have fetched them, for as long as the author takes to notice. One frozen replica then slows its whole region, where now it
costs the others nothing. A seventh of the traffic is not worth that.

It might be, if a neighbour could ask the author at once for its own copies when its source has been silent for two paces. I did not try that.
