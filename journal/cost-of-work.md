# Charging for work

## The problem

A fill-or-kill order that walks 4,096 orders takes 240 µs, and counted as one message. So one holder within its share could stop everyone.

## The paths

| work that is not constant | answer |
|---|---|
| Matching, and a fill-or-kill order's scan | Steps for each order met |
| An owner's cancel that searches its agents | A step for each |
| A sweep of part of a sender's or an account's orders | Steps by the number of its orders. The lists that are really scanned differ between replicas, so they cannot be counted |
| Grants, mass quotes, cancel-many | Parts of the list price |
| Clearing dead orders | Nobody's cost, but the capacity's controller counts it as work done |
| Timers, funding, liquidation, queries | Their own budgets, as before |
| Appraising an account after a price change | Not charged. It is cached, and the cache is no part of the state |
| A large sweep that overlaps another | **Still removes its orders at once**, and by the contract costs nothing |

## Choices

**Steps are dear on purpose.** The venue must admit 90% of its capacity to whoever wants it. If steps were priced at their true
time, one prober would keep the executors full, and each seal would last a block. A profile on a crowded machine gave about 200 ns
an order met, so I went from 1 step an order to 4 before measuring the first price by itself.

**Grants are priced by their parts, not by steps.** They were billed after running at first. Their cost is their bytes, which
had been replicated long before the bill came: 40 MB a second filled the heavy lanes.

**A markup paces a holder until its bills come.** A bill takes about 70 ms, and in that time the floor test sees list prices only. In virtual
time a holder whose messages cost 500 got 8.75 shares while the markup left the floor test alone, and one share once it did not. A markup is
forgotten 0.9 s after the last bill, since the holder may then be within its promised share again.

**The cap on debt no longer forgives size.** It is there for the drift between replicas. A message's own cost is now owed in full, and counts in its floor test.

## The round robin after ordering

Only takes have a cost that admission cannot know, and the engine already keeps takes between seals. So takes take turns by holder,
with a quantum by weight, once a seal has spent what the capacity allows (fb14012). It adds one comparison to a take.

**A round robin over all messages was not built, and has no figure against the heavy lane.** Its budget would be the executors' measured speed, carried in
the anchor, so it would learn no sooner than the pacer does. It would gain fairness among heavy holders, who now share one queue.

## What `costly` shows

It exits 1. One run of fb14012 on 32 cores, with 1.3% stolen:

| seconds | traffic | quiet cancel p99 in each second, ms | `late` |
|---|---|---|---|
| 0 to 2 | The costly holders begin | 183, 97 | 1,459 |
| 2 to 8 | They go on | 47 to 82 | 0 |
| 8 to 11 | Forty holders each sweep 100,000 orders | 848 to 1,196 | 111,345 |

The draft before it had 58 to 88 ms from 2 s, thousands late in every second, and never recovered from the sweeps.

Two of its parts are more than this machine carries, whatever admission does. The mass quotes and cancel-manys are 390,000 parts a second, at a list price that the
contract fixes, beside 120,000 other messages, on executors that run about 750,000. The capacity so falls below the workload's floor, which breaks `unfair`.
And clearing four million orders took the executors about 2.5 s, while their records are promised within 2 s.
