# A real DAG of certified batches

## Problem

The released ordering (0c6eb0f) was a leader's log under DAG names. Edges had no digests and only timed round trips, no certificate
existed, most batches were proposed before they were proved, and small cancel batches passed through the primaries. The leader decided in
private which orders to hold back, by configured round trips. The brief asks for a certified-batch DAG, and nobody could check a block against one.

The rules for terms, incarnations and cold starts were model-checked and had held, so I kept them, and rebuilt what lies beneath (cac078d).

## How a voter gets an anchor's history

| option | verdict |
|---|---|
| Each primary stores every vertex, delivers them in causal order, and fetches a missing one from whoever linked to it | Not built. A vote would then need all six links to be prompt, where it needs only the leader's. One lost segment on any of them holds it for a round trip. It also needs a second log, its own pruning, and a base for a wiped replica |
| The leader sends what is new of the history with the anchor, and the voter stores the two as one record | Chosen. Catching up, pruning and the archive needed no new rule, and all replicas store the same bytes |

The price is that the leader's messages are about eight vertices long. It also makes the history the seven chains up to the anchor's own links,
not the transitive closure. Receipts are cumulative, so the closure could add only what a third replica saw and the leader did not.

Vertices repeat almost everything, so I wrote one difference coder for any Borsh value (`types/src/delta.rs`) and no hand-made format. All seven
replicas repeat each digest, so it also remembers the last eight at each place. In the archive, after zstd, the DAG is 5.1 bytes a message at 80,000 a second.
In a profile on separate machines the coder was 8% of a primary's thread, which used a quarter of a core.

## Watermarks and seals

The seal needs the watermark that belongs to the *cut*, and a lane's newest is a round trip ahead of that. I looked for a rule that reads only the seven linked
vertices, so that any anchor could be checked alone. Each vertex would have to repeat a round trip's worth of watermarks, over 100 on `global`. So the rule is a fold,
and its state is written into the history at each term and every 16 blocks, where `verify` can begin.

Three things went wrong on the way, and the simulator found each:

- A take came a block late when its *retry*, through a nearer gateway, was committed first and brought a later stamp (seeds 604, 1003 and 1503 of cac078d).
  A key now adopts its earliest stamp.
- An outage was taken for the venue's new round trip, which raised the threshold that judged that same outage, so no reopening followed. A gap is now judged by the terms of the seal before it.
- A replica that could talk but not hear was promised a term, and waited for while it talked. A successor must now show that it hears its supporters (906def1).

The old `caution` (long blocks between continents after any fault) and `wary` (no early proposals in a late block) are gone. Blocks last a round trip and not half of one,
since a take now waits for every lane to be *certified* past its stamp.

## The second sync

Without batches in the primary's log, a cancel waits for a worker's sync and then the vote's. The leader still proposes on arrival, from a digest, so its own sync is out of the way.
I did not log the anchor before the receipt: after a crash the log could not say which anchors were voted for ([one-sync.md](one-sync.md)).

| quiet senders in `takeover`, p50 in ms, in turn, under 1% stolen | released | DAG (b6a3318) |
|---|---|---|
| cancel | 24.2, 24.5, 24.1 | 27.0, 26.0, 25.9 |
| post-only order | 48.3, 48.7, 48.4 | 35.8, 34.5, 34.4 |
| take | 48.7, 49.0, 48.5 | 62.5, 60.1, 60.1 |

So a cancel lost about 2 ms, as expected. Some of that is the archive, which landed between the two. Syncing four times as often did not win it back: on one shared disk the burst's p99 went from 67 and 59
to 75 and 79. Half as often gave 56 and 70, and 2 ms more at the median. `O_DIRECT` gave 60 and 62 against 129 and 56, with syncs no shorter. I kept none of them.

The strict form (`certify_first`) is in every seventh seed of the simulator. It is off by default because a cancel then takes the path of a post-only order.
In `calm` on real processes, in turn (7e7bf43, 1.4% and 0.3% stolen), a cancel's p50 and p99 were 31.1 and 46.5 ms with it, and 25.5 and 32.2 without. Orders were the same.

## Takeovers

Of the released 226 ms after a freeze, 168 were one timer, and one more hop went on the candidate asking. Now silence is judged apart from commits, and replicas promise unasked.
The design lets a successor adopt the highest vote among its promises. I kept the released rule that it must *hold* that vote, since the model check covers it and after 25 ms of
silence all replicas have the same votes. ([A hub](takeovers.md#a-quorum-that-meets-at-a-hub) is the exception.) Replicas may choose different successors; the highest term then wins.

A replica does not count the time that it was itself stalled as the leader's silence. Without that, a host that pauses every process would depose the leader each time.

| cancel p99 in the second after, senders whose gateway lived | released | b6a3318 |
|---|---|---|
| The leader is killed | 68, 59, 60 | 40, 41, 42 |
| It freezes | 228, 228, 228 | 88, 69, 70 |
| It cannot send | 389, 380, 337 | 108, 99, 107 |
| Another replica freezes | 65, 58, 68 | 68, 65, 65 |
| The largest region freezes | 267, 258, 265 | 113, 86, 88 |

The two rows that moved least were the gateways' wait for their own worker, and are in [gateway-failover.md](gateway-failover.md).

## A worked example

Replicas 0 to 2 share a region, and 0 leads. Replica 3 is 8 ms away. A cancel reaches replica 1's worker, which puts it
in batch 9. Times leave out syncs and batch intervals.

```text
              0 ms                            8 ms               16 ms
replica 0     batch 9 ─▶ anchor A ─▶ vote 1 ────────────────────▶ counts four: A commits
                ▲           │                                       ▲
replica 1     batch 9       ├──────▶ vote 2 ────────────────────────┤
replica 2       ├▶ stored   ├──────▶ vote 3 ────────────────────────┤
replica 3       └───────────┴───────────────▶ stored ─▶ vote 4 ─────┘
```

The leader proposes batch 9 as soon as it has it. Replica 3 gets the batch and the anchor together, and its vote is the
fourth. Replica 1 counts the same votes at 16 ms, runs the cancel and answers. For an order, the leader would first have
waited 16 ms for replica 3's receipt.

| from | Tidewater takes | and differs |
|---|---|---|
| Narwhal | Workers store batches on a quorum, and primaries order only their digests, on a DAG | It tolerates crashes only, so receipts are unsigned and a majority is enough |
| Autobahn | Batches form lanes, so one tip stands for all before it | Lanes belong to workers, and only some may be proposed before their certificate |
| Bullshark | Committing an anchor orders its history, and votes are links in the DAG | There are no lock-step rounds. One leader writes every anchor |
| Viewstamped Replication | A leader holds office until a quorum replaces it, and a restarted replica recovers before it votes | Its views are called terms, and every primary counts the votes itself |

Replicas also compare every fourth block's hash. One stops, and says why, if four others agree on a different hash, or
if three do and none agrees with it.
