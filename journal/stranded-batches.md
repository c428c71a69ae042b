# Batches that are named early, and then stranded

## Problem

The leader names a batch before four replicas hold it, which saves a cancel a round trip. If the two or three workers that
hold it then fail together, nobody else can vote. The promises give a failed worker no extra time, and
`fault-two-workers` left up to 380 ms between blocks, against 250. The audit failed in the same way on most seeds.

The simulator had never shown it. Its mild seeds struck one target, and its cuts let whatever was on its way arrive, so a
batch reached all of its peers or none. I added strikes on two or three workers of a shard, and a cut that reaches each
link at its own moment and holds what is in flight. Then 41 of 480 mild seeds stalled.

## Options

| option | verdict |
|---|---|
| Name only batches with four receipts | No stall is possible, but every cancel pays up to a round trip. Kept for the moments below |
| Shorten the silence after which a leader is given up | Not built. A slow disk on four replicas would then elect leaders for ever |
| The leader's executor, which has the bodies, sends them to the other workers | Not built. It needs 42 more links a shard, and the leader must still be replaced, since its worker is deaf |
| A worker says when it cannot get a named batch, and its primary gives the leader up | Chosen. Only a worker can tell a batch that has not come from one that is not synced yet |

## What it took

| step | mild seeds that fail |
|---|---|
| Before | 41 of 480 |
| Starved workers end the term. A block's age survives a dropped seal. A fetch asks the author last | 13 of 240 |
| A new leader wants four receipts for what it already held. A worker is not starved of what four others hold. A replica whose votes nobody joined ranks last at once | 5 of 480, all on `global`; there, 16 of about 66 |
| Such a replica also waits a turn. A beaten candidate gives up. A leader seals an old block before it hands over | On `global`, 18 of 202 |
| Four receipts for everything, while a silent lane or caution holds the seal back | On `global`, 1 of 202, by 5 ms |

I had expected the first step to be enough. It made the elections fast, but the replicas with the cut workers were the best placed,
so they won in turn, and each named the same batches again. The last step is for a second fault that lands while the
seal is waiting out a first: patience and an election do not both fit in the limit.

On real processes `fault-two-workers` went from 254 ms between blocks to 178, in one run each.

## Blocks that are already old

On `9558089`, 14 of the 3,072 mild seeds on `global` below a million stalled, by 1 to 208 ms. Recovery from a stranded batch
takes about 660 ms there, of the 880 allowed, so it fits only in a young block. In nine of them the block was 320 to 490 ms
old. The leader stopped being wary when the cause of the delay ended, and named all that had waited in the very anchor that sealed it.

Between continents it is now wary in any block that has lasted a third longer than the shortest. That is 160 to 192 ms, and
the longest block of 15 seeds without a fault was 155. None of the 3,072 then stalled. A burst is exempt, and so are the other
topologies, where blocks run long in every burst and quiet cancels would pay.

Two rarer stalls remained, each with all three workers of the leader's region cut off. The first was [mended later](simulator.md#an-old-block-across-a-handover).

| seed | gap | what happens |
|---|---|---|
| 20254 on `b9a9d62`, `continental` | 274 ms of 250 | The leader's worker fails, and it hands over. Its successor's fails 29 ms after it takes office, with the block already 160 ms old |
| 582402 before `b9a9d62`, `global` | 1,330 ms of 880 | A replica with stranded votes wins the election, and nothing commits until the cut ends |

## When nobody may drop the anchor

A new leader can drop an anchor only if four replicas in reach have not voted for it. With one replica down, three voters are enough to
prevent that, and if the other three have lost their workers the [whole venue stops](bugs/ordering/one-dead-worker-stopped-every-shard.md).

| option | verdict |
|---|---|
| Drop it all the same | Forks. It may have committed with a replica that is out of reach |
| Certify first unless five workers take the lane in | Costs every cancel a round trip while a region is away, and two workers of five still fail together |
| Commit it on three disks | Breaks the meaning of an ack |
| Another shard's worker stores the batch | A venue of one shard has none, and it needs links across shards |
| The primary stores it | Chosen. Its executor has links to every worker, and its log already has a record for batches |

The two new messages stay within one process, so it works beside 0.4.0. The primary gives receipts for what it holds, since the batch
would otherwise have no certificate until the worker is back.
