# Bounding sweeps

## The problem

A cancel-all, a revocation or a dead-man switch costs about 300 ns for each order that it removes. An account could
rest a million orders and a sender any number, so one message could stop every replica for a third of a second or
more. Any number of switches could fire in one block.

## Options

**Make the orders dead at once, and remove them over later blocks.** Not built. A revocation must cancel its orders
in its own block, and readers of blocks learn that from a record for each order. Dead orders would also stay in the
levels that feeds show, hold margin and turn post-only orders away, or else each must be visited at once after all.

**Spread a sweep over its block's commits.** The seal must finish it, so the wait only moves by one block.

**Limits.** Kept (075e010). An account and a sender may each rest 100,000 orders, five times what a maker was
promised. Timers have a budget in each block, since forty thousand switches falling due together is just what the
loss of a region would cause.

| orders in one cancel-all | ms |
|---|---|
| 1,000 | 0.34 |
| 10,000 | 3.2 |
| 100,000 | 29 |

Revocations cost the same. One cost is not bounded: a cancel-all that is older
than all of its sender's orders still reads each stake, 13 µs for a maker of the workloads. Rosters in order of least key
would end that, but each of five kinds of scope would need its own.

## Sweeps that add up

Forty makers with 8,000 orders each can all send a cancel-all on one signal. That is 90 ms of an executor's time or more, in forty
messages that the leader named at once, and every quiet cancel waited behind them.

| option | |
|---|---|
| A budget for each block, with the rest in the next | Breaks `late` for a cancel-all that is within its share |
| The engine spreads them, and the leader holds the seal back | The leader learns of it a round trip later, when the seal is on its way |
| Workers count each sender's orders and cancels | The count drifts with every fill, and a restart loses it |
| Executors tell their workers who rests 1,024 orders or more | Kept. Such a cancel-all goes in the heavy lane, and each worker's receipt counts it by its orders. Nothing stored changes |

`signal-burst` for 11 s, with forty cancel-alls in 10 ms in place of the makers' cancels, and the quiet burst in 100 ms. One run each:

| bytes counted for an order | quiet cancel p50 / p99 in the burst, ms | longest gap between blocks |
|---|---|---|
| Not paced | 53 / 119 | 73 |
| **24** | 33 / 66 | 138 |
| 39, as for a cancel | 30 / 82 | 140 |

What is left is that a worker's sweeps of one sync are named together, and that the seal stops waiting after 100 ms.
A large cancel-all now waits behind heavy cancels, and one that removes nothing is still counted in full, once in 100 ms, which
can hold orders back for eight paces. Revocations are not paced, since in the heavy lane one would wait behind the
agent that it revokes.

## Whose timer goes first

Timers first fired earliest first. A time may lie in the past, so one holder's 100,000 minted keys could always be
earliest, and put off everyone else's switches and expiries by 25 blocks, again and again. A grant that waited was
still in force.

| option | |
|---|---|
| A budget for each holder | Bounds no block: the loss of a region makes 40,000 holders due at once |
| In each block, the holder that has used least goes next | A holder whose every switch removes 4,096 orders, and is earliest, still takes each whole block |
| Turns by holder that go on from block to block | Kept. It adds two numbers to the state, and each grant's holder, so the snapshot's version is 3 |

Waiting is also harmless now. While any timer waits, each order that runs, and each that a match reaches, is checked
against its own. When none waits, that is two tests of an empty set.

## Rows that outlast their orders

A row stayed for every account, sender and market that ever met. Dropping one with its last order would make most of
a quiet trader's orders rebuild it. So past 524,288 rows, each order that may add one looks at four others in turn and
drops the idle ones. A stake knows its place in each roster, so that it can leave them.
