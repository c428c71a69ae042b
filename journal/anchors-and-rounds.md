# One sticky anchor and no lock-step rounds

## Problem

The starting design was an uncertified DAG in lock-step rounds with five anchors a round. A model of
message delays alone gave it 32 / 41 ms (p50 / p99) on `continental`, and the goal for a cancel in the
burst was 36 ms with disks, TLS and an engine on top. So no tuning of that design could get there. The
floor is one round trip to a quorum: 16 ms from regions 0 and 1, and 20 ms from region 2.

Lock-step costs twice. A batch waits up to a round for the next vertex, and then its receipts need a
vertex, an anchor and the anchor's votes, one after the other.

## Options

On paper, by the region that a cancel comes from (0 / 1 / 2), with the anchors' author in region 0:

| option | ms | |
|---|---|---|
| One author of anchors, every pace, naming batches that have four receipts | 32 / 17 / 21 | Its own region pays two round trips, and that is three sevenths of the traffic |
| The same, naming a batch at once, where a vote means "I hold it" | 17 / 17 / 22 | The certificate and the commit are one round trip |
| No anchors: order by timestamps | 16 / 16 / 20 | Not built. Any one failure stalls everything until a reconfiguration |

I built the second, and lock-step rounds beside it with one, five and seven anchors (commit e56958b,
feature `rounds`, removed in 6b84fb2). That one has only the fault-free path, which flatters it. Both
used the same workers, executors and gateways. They ran alternately on one otherwise idle 32-core
virtual machine, at a pace of 1 ms. Quiet senders' cancels in `calm`, p50 / p99 in ms:

| design | runs | p50 by region | orders, p50 |
|---|---|---|---|
| Lock-step, one anchor a round | 48.2 / 76.9 | 46.7, 48.0, 49.6 | 62.3 |
| Lock-step, five | 41.3 / 73.2 | 38.8, 39.4, 45.4 | 55.0 |
| Lock-step, seven | 44.2 / 77.0 | 42.2, 43.3, 47.2 | 56.9 |
| One sticky anchor, unsynchronised rounds | 28.0 / 56.6, 25.8 / 49.0, 26.2 / 53.9 | 23.8, 24.5, 28.5 | 49.3 to 54.8 |

In `signal-burst` all four were alike (p99 188 to 246 ms, and one run of the sticky anchor at 716),
because at that commit the burst was limited by page faults and the executors and not by ordering.

## Choice

The sticky anchor. It is 15 ms faster at the median than the best lock-step form, and it is much easier
to reason about after a restart: one chain, with terms.

What it costs:

- The leader's failure is a pause, where a many-anchor DAG loses one slot. It takes a round trip to agree
  that the leader is gone, one to elect and one to commit.
- Naming a batch before it is certified could bring back the stall behind a lagging worker. So the leader
  names its own replica's batches only once another holds them, and a primary may vote without a batch
  that has four receipts. Without the second rule, four dead workers on four replicas would stop the venue
  although every shard still had a quorum.

## The ack is the commit

With a commit as quick as a certificate, a separate ack would gain nothing. Dropping it removed the hardest
part of the starting design: a lane can simply end at the last cut, because nothing beyond it was promised.
It also halves the replies in a burst of cancels.

## Cancels at the commit, orders at the seal

Both alternatives were built later, and each ran once beside the usual build: the first 10 s of `signal-burst`,
on one 32-core virtual machine. Quiet senders, p50 / p99 in ms:

| design | cancels in the burst | orders | stale fills with a head start of 0, 2, 5 ms |
|---|---|---|---|
| Cancels answered at the seal (6902996) | 47.4 / 74.9 | 49.5 / 70.7 | 0, 0, 0 |
| At each commit, the run before | 28.7 / 37.2 | 48.6 / 68.0 | 0, 0, 0 |
| Orders named without waiting for earlier cancels (11bdcdd) | 28.7 / 37.2 | 40.3 / 55.7 | 37, 23, 7 |
| With the wait, a neighbouring run | 29.5 / 38.0 | 46.9 / 65.4 | 0, 0, 0 |

Answering at the seal doubles the number that matters and gains nothing. The hold costs every order 7 ms at the
median and 10 at p99. It stays: a maker whose cancel was sent first should not be hit.

## Guessed wrong

- I let a block be sealed 10 ms after the last. Each block waits for marks from the one two before it, so
  gaps alternated between about 10 and 40 ms, and orders waited for the long ones. Commit 290df38 evens
  them out.
- I ranked leaders by measured round trips with a wide margin against noise. A leader that started in
  region 1 then stayed there. Round trips now count only where they exceed the configured ones by more
  than the loops' own delay.
