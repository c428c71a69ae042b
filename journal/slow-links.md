# A slow link gets no more traffic

## Problem

With 1% of packets lost and Reno, a connection between regions carries about 0.7 MB/s. The signal burst needs 25 MB more between regions, and
0.5.0 sent over 800. Cancels' p99 was 14 s. Each part took lateness for loss, by a timer of its own, and sent again onto the links that were late.

The simulator's `narrow` stories show the same, and can count bytes by kind. These are MB between sites, before any change:

| | first copies of batches | workers' fetches | executors' fetches and streams | gateways' copies and look-ups | all |
|---|---|---|---|---|---|
| Clean | 85 | | | | 147 |
| 1% with Reno | 85 | 24 | 15 | 1 | 183 |
| 100 Mbit/s a node | 86 | 71 | 32 | 7 | 256 |
| The same, with a flood of 3 s | 201 | 528 | 131 | 77 | 1,012 |

One cause was not in the review. A batch of orders of under 1 KiB takes the urgent connection, and overtakes larger ones. A worker took that gap for a
loss and fetched at once, with no grace.

## The rule

A link loses nothing while it is up, so what is late on it is *queued*. `types/send_queue.rs` shows each machine, in its outbox, what each connection
holds, its window, and for how long nothing has been acknowledged. `io/net` reads those from `TCP_INFO`, and the simulator from its own TCP.

- A connection that holds two windows has no room, and gets only first copies.
- What waits in a queue that moves is not sent again. A queue has stopped once it delivers nothing for two round trips and 30 ms, which is more than a lost packet costs.

| part | what it does by that rule |
|---|---|
| Answers | A worker answers a fetch only once the link has room, with no more than fits. It leaves out what the asker's receipt has covered meanwhile. It streams to another replica's executor only while there is room. A primary ignores a request for anchors on a link with no room |
| Fetches | A batch whose author is still heard is queued. Second copies of those are held to an eighth of the first, for each kind of lane. No source is asked again while it owes an answer |
| Sources | An executor stays with a worker that passes on batches before their commit, since that worker fetches what it lacks |
| Gateways | A worker whose queues move, to a quorum, says so. Its gateways may leave it, but do not send its copies again. Their own queue to it counts too |

No message is new. The worker's word is `CutOff(false)` repeated, which 0.5.0 takes as no change. Snapshots and streams of blocks already went at their
readers' pace, and redials back off, so they are as they were.

## Each part by itself

MB between sites, and quiet cancels' p99 in the burst and in the 2 s after it. One seed each, and a change of a few bytes moves a p99 by tens of ms.
Admission did not yet see the links, so the flood expires keys in every row.

| | 1% with Reno | 100 Mbit/s | the flood, in MB |
|---|---|---|---|
| None | 183; 268, 99 | 256; 405, 308 | 1,012 |
| Answers | 179; 249, 264 | 168; 492, 312 | 989 |
| Fetches | 182; 335, 388 | 202; 393, 325 | 669 |
| Sources | 167; 216, 140 | 224; 313, 313 | 1,114 |
| Gateways | 221; 313, 216 | 249; 216, 360 | 1,035 |
| **All** | **151; 209, 207** | **154; 315, 225** | **537** |

No part is worth much alone, since another takes the room that it frees. With only the answers bounded, the flood's gateways resent 304,000 copies, where they
had resent 65,000. With all four they resend none.

Those runs also let each awaited batch that a source streamed renew its time. That kept executors with workers that were short of CPU, and the story of
`tenfold` in which workers cannot read a flood had 23,111 late messages, against a bound of 20,000. It changed nothing with Reno, and is gone.

The Reno story's p99 rests on chance until heavy batches are kept from holding up votes: after unrelated changes the same seed gave 156 MB, and 661 and 533 ms.

## On real processes

`calm-then-burst`, with the delay in the kernel, 1% loss and Reno. This was before admission saw the links, and under 0.2% of the time was stolen.

| | MB between regions, until the last answer | quiet cancels' p99 in bursts | makers' cancels' p99 |
|---|---|---|---|
| Clean | 231 | 72 ms | 82 ms |
| First run | Not counted | 404 ms | 1.8 s |
| Second run | 352 | 2.1 s | 10.5 s |
| Third run | 301 | 1.0 s | 10.5 s |

The venue no longer collapses, but the last two runs show a loop that the simulator does not, since its makers send a twentieth as many messages. The third
region's executors fall behind, so its gateways use far ones. The notices of a burst then fill that link, and headers wait behind them. The gateway moves on, about
ten times a second, and looks up all its keys at each move. The copies that it gives up as in doubt are what take 10.5 s, since the load generator asks about them at their deadline.

### The same rule for notices

[A patch](held-notices.patch) to 0c9a33b5 carries the rule to the links between executors and gateways. While one is behind, only headers and quiet cancels' notices go at once.
The attached executor holds the rest, a shadow leaves them out, and look-ups are answered as there is room. It also counts several windows on a link whose round trip is
shorter than a busy thread's turn. Its five tests pass, and fail without it.

It is not in, because I could not show its gain. In one run with it, 284 MB went between regions, and quiet cancels' p99 in bursts was 513 ms. The makers' was 4.2 s, and 193,000 of
their copies were answered as in doubt. Other programs used 11 cores then, and 18 in the run without it, whose cancels took 400 ms even at the median. So the two say nothing of each other.
Try it again on a quiet machine, now that heavy batches wait at their authors: the third region may no longer fall behind at all.

### Look-ups, with single cancels

Once heavy batches waited at their authors, I played makers that send single cancels, in the simulator. [A patch](gateway-switches.patch) to 6f617e8b has the story and both changes below.

With 1% loss and Reno, and 300,000 cancels in 200 ms, gateways did not hop. They moved 19 times in 5 s, and looked up 10,000 keys. Quiet cancels' p99 was at most 77 ms. But 44,000 of the makers' 396,000 copies were
answered as in doubt. The simulator did not show the hopping just before that change either, so **this does not show that it has ended on real processes**, which I did not run.

Capped links do show it. These are the means of three seeds, with 40,000 cancels a second for 4 s on links of 15 Mbit/s:

| | moves | keys looked up | MB between sites | makers' copies in doubt |
|---|---|---|---|---|
| As it was | 84 | 493,000 | 164 | 61,000 |
| **Look-ups go only where the link has room** | 75 | 250,000 | 139 | 56,000 |
| A gateway that has just moved is twice as patient with its next executor | 72 | 390,000 | 158 | 59,000 |
| Both | 67 | 232,000 | 143 | 56,000 |

The first is in. The second adds little to it, and could slow a real failover. On links of 30 Mbit/s neither changed the bytes by over 5%.

Neither ends the collapse. I had guessed that look-ups were its cause, but blocks fall to one or two a second at once, while look-ups are still few. At 10 Mbit/s the largest flow was the primaries' vertices.

## Options that were not built

| option | why not |
|---|---|
| An estimate of each link's rate, of our own | An idle link has none, and the first answer is the one that must be small. TCP's window is there from the start |
| `TCP_NOTSENT_LOWAT` | Nothing is withdrawn from a connection's queue, so it does not matter where that lies. The kernel tells its length |
| Packed answers | They need a new message, and would halve 3 to 8 MB |
| No second copies at all | A neighbour's copy hides a lost packet, or one slow link, for the price of a small batch |
| One budget for all of a gateway's resends | It would slow the failover from a frozen worker in a burst, when every copy must go again |
| A third connection, for makers' cancels | 0.5.0 pairs exactly two. Fetches now put two windows ahead of them at most. Orders still share their connection |

## Congestion control

Every link asks for BBR, which any process may choose once its module is loaded, and the systemd unit loads it. `status` warns of links to other machines that did not get it.
I did not time BBR against CUBIC on clean links.
