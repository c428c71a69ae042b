# How long a block lasts, and what hundreds of gateways cost a take

**The problem.** A take waits for its block's seal, and for word that every gateway has forwarded what reached it earlier. Blocks lasted a round trip at least, and any idle gateway
held that word back by 10 ms. On separate machines a take's median also grew from 77 ms with 14 gateways to 154 with 816. The aim was 1.25 times, and **it was not reached**.

## Idle gateways

| option | verdict |
|---|---|
| Wait one pace for a silent gateway, in place of 10 ms | Not kept. A cancel at a gateway that stalls for 3 ms could then be overtaken by a later take |
| **An idle gateway repeats its watermark each pace** | Kept. The wait is as long as before, and seldom needed. 0.5.0 reads the message, so it needs no `finalize` |

Repeats stop when blocks are idle. Gateways beside one replica share 5,000 a second, since a packet costs their worker about 10 µs.

## The length of a block

A seal waits for the watermarks of the block two before, so two blocks last one round of watermarks. With a fixed least length, a quick round is wasted, and a slow one makes long and short blocks alternate.
The leader now times the last seven rounds and takes half their median. The length travels in the anchor, so old anchors verify as before. While links are slow it stays at a round trip or more, since the median lags and retries ran late.

With 14 of the stalling gateways below, and no longer hold after a stall, 35% of the round gave takes 38.0 / 73.0 ms, 50% gave 38.6 / 59.2, and 65% gave 42.0 / 62.9.
[early-orders.md](early-orders.md) has each change's gain on quiet hosts.

## Many gateways

`story/many_gateways.rs` stalls each gateway 12 times a second, for 2 to 60 ms with a heavy tail, which takes about 5% of its time. The replicas are perfect. Each figure is one seed, as p50 / p99 in ms.

| | take, 14 gateways | 816 | ratio | ms a block | late with 816, at the gateway and only at the client |
|---|---|---|---|---|---|
| Before | 52.5 / 80 | 66.7 / 126 | 1.27 | 33, 48 | 0, 4 |
| Early orders and repeats | 42.2 / 92 | 58.8 / 118 | 1.39 | 28, 43 | 0, 2 |
| **And even blocks** | 43.7 / 69 | 59.3 / 95 | 1.36 | 30, 45 | 0, 2 |
| And no longer hold after a stall | 39.1 / 73 | 52.8 / 88 | 1.35 | 20, 33 | 4, 11 |

So 816 gateways are now 13% slower than 14 were, but 14 gained more. I had expected even blocks to lower the median, and they lower only the tail.

The last row is [this patch](even-blocks-no-hold-after-a-stall.patch). A gateway that has been 10 ms behind gives its clients 25 ms to hear of a block, and the patch does not count time asleep towards that.
It breaks `late`: the hold had been hiding stalls, which then used up the workers' allowance for silent gateways.

The ratio seems out of reach while `late` stands. A stalled gateway looks the same whether or not it holds a message, and its clients go on counting from the last block that they saw. So two blocks must outlast the longest stall
that is under way, and among 816 gateways there is always a long one. By reckoning, passing over stalls of 30 ms would make 0.24% of keys late at the client, where 0.1% is allowed. There is also always a gateway that is silent, so takes always pay the whole 10 ms.
A shorter wait there would probably reach 1.25, at the cost of the order of cancels and takes.

## A watermark's stamp

A seal needs the workers' watermarks, and must also be complete up to their stamp, which is the time at which the last gateway gave its own. Among hundreds one is always silent, so being complete
takes 10 ms more. Yet that last gateway has usually sent no order at all. [This patch](even-blocks-stamps-of-orders.patch) makes the stamp that of the last order which the watermark speaks of. No message changes, and nor does the order of cancels and takes.
I had expected 2 ms, and blocks became 9 ms shorter.

| | take's median, 14 gateways | 816 | ratio | ms a block with 816 | late with 816, at the gateway; at the client |
|---|---|---|---|---|---|
| As it is, seeds 0 to 3 | 42.5, 44.8, 44.5, 44.0 | 60.3, 60.4, 59.0, 59.2 | 1.33 to 1.42 | 44 to 46 | 0, 0, 0, 0; 3, 1, 2, 2 |
| The orders' stamp, the same seeds | 42.2, 42.9, 43.5, 43.5 | 55.7, 55.0, 55.0, 55.5 | 1.26 to 1.32 | 36 to 37 | 0, **1, 1, 3**; 9, 13, 5, 9 |
| That, with only takes' stamps, seed 0 | 41.7 | 54.9 | 1.32 | 35 | **1**; 11 |
| That, with all orders' stamps and a stall counted towards the hold of 25 ms, seed 0 | 42.3 | 54.9 | 1.30 | 36 | **4**; 13 |
| Both, seed 0 | 42.5, with 15 late at the gateway | 54.7 | 1.29 | 35 | **2**; 10 |

**None was kept.** They miss 1.25, and break `late` in most seeds. It looks like the fault of the last patch again, though I did not trace a key: with 116 gateways a worker soon uses up its allowance for silent ones, and then passes them over.
The 10 ms that I removed had been giving a stalled gateway the time to come back. Waiting for every stall would mend that, but would give back part of the gain, and let one sick gateway slow every block.
With 14 gateways the patch gains 0.8 ms over ten seeds, which is not worth that.
