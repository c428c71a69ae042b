# One lost packet holds nothing up

## Problem

TCP delivers nothing beyond a lost packet until it has sent that again, which takes a round trip and a few packets more: 22 to 30 ms between
our regions. A link sends a packet every 2 ms, so at 1% loss it is stalled for 13% of the time, and at 5% for half of it. An executor needs the
batches of ten such links. In the simulator, quiet cancels' calm p99 went from 25 ms to 39 at 1%, and to 53 with 5% between two regions.

## Options

| option | verdict |
|---|---|
| **The connection's own TLS bytes again, in UDP datagrams, merged by their place in the stream** | Kept. Machines see the same streams, so the model check has nothing new to cover. Nothing is encrypted twice, and TCP still does all acknowledging and congestion control |
| The same copies over a third TCP connection | Built as [a patch](copies-over-tcp.patch) that works only on loopback, and measured below. It stalls for a round trip too, so a second copy on it is of no use |
| Through a neighbour in the same region | Not built. It adds no bytes between regions. But two regions have two replicas, whose links are both stalled for a quarter of the time at 5%, and every core would have to take duplicates |
| QUIC, with parity below it | Not built. Parity would cost about half again, where copies double the bytes. But it helps only if the receiver sees what lies beyond a gap, so all data would have to leave TCP, on clean links too. At one packet in 2 ms, a repair would also wait 4 to 10 ms for its parity |
| Copies as QUIC datagrams | Not built. It adds a second handshake, a second encryption and acknowledgements to the same datagrams, and its own congestion control would slow them for the very loss that they hide. We use quinn's UDP sockets only |
| Copies of votes and light cancels alone | Votes and executors also wait for heavy cancels. In the calm nearly all bytes share one packet with those anyway |

A datagram carries a keyed hash, though TLS would notice false bytes too. Without it, anyone who had seen one datagram could end the link with another.

## How many copies

Quiet cancels' p99 in the simulator, calm and in the burst, and MB between sites. Clean links give 25, 25 and 148. The burst has only 200 such cancels,
so one stall decides its figure.

| | 0.1% | 1% | 5% between two regions |
|---|---|---|---|
| No copies | 25, 40; 149 | 39, 60; 150 | 53, 63; 146 |
| One, on the urgent connection | 25, 42; 265 | 25, 50; 272 | 33, 63; 181 |
| One, on both | 25, 40; 297 | 25, 38; 302 | 34, 54; 191 |
| Two, on both | 25, 39; 392 | 25, 41; 445 | 25, 35; 232 |
| One, or two above 2% loss, and none inside a region | 25, 42; 257 | 25, 47; 261 | 25, 40; 231 |
| Sent as the node writes, not as TCP sends, unless two windows wait | 25, 26; 257 | 26, 39; 263 | 26, 52; 263 |
| Unless a window and 128 KiB wait | 25, 26; 257 | 26, 39; 263 | 26, 42; 273 |
| **One more in bursts, and losses on the way in count too** | **25, 26; 267** | **26, 46; 287** | **25, 26; 289** |

In the last column, the first five rows leave out the copies that the same nodes send on their sound links. The last row also has the new rule for capacity.

- I took the 40 ms at 0.1% for loss. It is the same with no loss at all: a perfect link of the simulator has no window, and a lossy one must open its own
  in the burst. Copies that leave with the write hide that as well.
- A write that gets no copy leaves a gap, which makes all later copies useless until TCP has passed it. That is why the limit of two windows did harm.
- One lost packet turns copies on for all of a node's long links. Each would otherwise stall once every five seconds at a low loss, which is enough for the p99.

## On real processes

`scripts/lossy.py` with the `real-*` workloads and the quick profile, on a 32-core machine that other programs shared. Figures are the p99 of all in-share cancels in ms,
calm and in the burst, and MB between regions. These are all runs of the final code, in no fixed order.

| | before | datagrams | a third TCP connection |
|---|---|---|---|
| Clean | 36, 73; 237 | **30, 43; 232** and 40, 84; 222 † | |
| 0.1% | 77, 288; 241 † | **30, 43; 466** | |
| 1% | 48, 82; 234 | **36, 53; 497** | 41, 96; 446 |
| 5% between two regions | 60, 93; 238 † and 58, 91; 228 | **30, 55; 518**, then 158, 113; 467 † and 208, 256; 454 † | 53, 160; 403 † and 123, 1,083; 403 † |
| 1%, with UDP blocked | | 46, 87; 222 | |
| 5% on all links | | 1,491, 3,545; 322 † | |

† Other programs disturbed the run, as far as their share of the cores and the load generator's lag show. Most of these exited 1, for late messages. In the last, the
generator itself ran 0.9 s late and shares were refused, so that row says nothing of the links and must be run again.

The comparison with TCP is therefore weak in the burst. In the calm seconds with 5% between two regions, quiet cancels' p99 was 46 to 62 ms in both of its runs, against 30 to 32
with datagrams on a quiet machine and 58 with no copies. The column "before" also lacks that day's other changes, such as the rule for capacity.

While copies go, the seven primaries together use 2.36 cores for 2.13, and the fourteen workers 2.6 for 2.35. On clean links only the probes are sent, eight small datagrams a second on each long link.
A host that is already short of cores gains less: the script's own work grows with the packets, and earlier builds were no quicker in the burst with copies than without.

## No copies where they would do harm

| sign | why |
|---|---|
| The round trip has grown by 8 ms | A queue. On real kernels a quiet link reads 14 ms too long, from delayed acknowledgements, so the time between its packets is allowed besides |
| Any of the node's links has such a queue | New losses are then not counted. With each link judged by itself, links of 100 Mbit/s got 9 MB of copies, since links that send seldom lost packets in a queue that they could not measure. Now they get none |
| Over 10% on one link, or 2.5% on all | A limit on a rate may drop without queueing. The price is that 5% on all links is not hidden: p99 is 67 ms, and traffic 1.06 times clean |
| No BBR | A lossy link is then a slow one. With Reno at 1%, the calm p99 stays at 50 ms |

A limit that drops without queueing, and loses less than those shares, does get copies until it loses more. No test has such a link.

## Two stalls that were not loss

With copies, the burst on real processes was at first no better. `ss -ti`, sampled every 50 ms, showed why.

- **BBR's probe of the round trip.** Every ten seconds it cuts a connection to four packets a round trip for 200 ms. I saw 54 KB wait on an urgent connection and 300 KB
  on a bulk one, on links that lost nothing. A venue has hundreds of connections, so some are always in that state. Linux has no option for it, but choosing
  the congestion control anew resets its timer and keeps the window. Links now do that every five seconds where nothing waits, and the samples showed no such state after the handshakes.
- **The receive window** stayed near 270 KB in a burst, since it follows what the program reads, and the program cannot read beyond a gap. Long links now open it at once.

A third was the test's own. `scripts/lossy.py` spread packets over its queues by their addresses, so all datagrams shared one, and the connections that shared it with them had round trips of 50 to 60 ms.
