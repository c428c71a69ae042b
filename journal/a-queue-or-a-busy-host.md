# A queue, or only a busy host

## The problem

Two faults pulled in opposite directions. On separate, shared machines a worker [held a burst's cancels for a second](loss-on-separate-machines.md) on links that had room.
On links of 100 Mbit/s it held them too late: a burst dropped 15,000 to 22,000 packets, gateways moved, leaders changed, and quiet cancels took up to a second.

I first counted the time that heavy batches wait, by cause. On 37 machines one `signal-burst` then showed 5.2 s of waiting for round trips, 0.3 s for certificates, and none for sockets.
Samples of one worker showed why. Two of its peers' hosts were over half stolen, so it had set a limit in the calm, at the calm's rate, and met the burst with that.

The simulator had missed both faults. Its makers were too even to be heavy in the calm, its hosts delayed only packets, and its TCP windows were small. `story/narrow.rs` can now have skewed makers,
hosts whose programs and disks stand still, and the large windows that real connections keep. With those the old rules fail in both ways.

## Shared hosts

Simulated, one seed. Every host delays packets by up to 25 ms, and stands still for a fifth of the time.

| rule | longest wait at one worker, in all | late |
|---|---|---|
| As it was | 1,119 ms for round trips, 342 for certificates | 382 |
| A delay under 50 ms counts only with dropped packets, or after a backlog of 600 ms | 539 ms for certificates | 3,591 |
| **That, and syncs count as slow only once they have been overdue for 40% of a round** | **None** | **0** |
| That, and a least window that grows while certificates are late | None | 0. It changed nothing with delays of 40 ms either, and is gone |

So there was a second spiral, which I had not expected: one slow sync put the window of certificates into its mode for slow disks.

On the 37 machines, with the last row's rule, `signal-burst` had a p99 of 81 and 277 ms, against 610 in the run between them. No batch waited for round trips. All three runs broke `late`, with 3,969, 58,902 and 173,579 messages.
In the run with 277, one replica was 68% stolen and batches waited 0.38 s for certificates. So the long stall is gone, and `late` on such machines is not.

## Narrow ports

A busy worker offers 60 MB/s to a port of 12.5, whose buffer holds 20 ms. That is full after 5 ms. A trace showed the quorum's round trips passing their target after 48 ms, and drops after 68. No rule that waits for far links can be in time.
But the link to a neighbour in the same region had 60 KB unacknowledged after 12 ms. So that link now has a window (`near_links.rs`). [An earlier try](quiet-senders-in-a-flood.md#links-of-100-mbits) paused on the same sign, and then let everything go at once.

| simulated burst at 100 Mbit/s | quiet cancels' p99 |
|---|---|
| As it was | 217 ms |
| The rule for shared hosts | 227 |
| That, and gateways send no second copies while batches wait for the network | 198 |
| The rule for shared hosts, and the window | 39 |
| **All three** | **38** |

My first window ignored a neighbour that had stalled for 15 ms, and would have let a slow neighbour set the rate. It now grows while any link shows no queue.

The window has a price where hosts are short of cores. With packets of 1,500 bytes on the 37 machines, an early version waited 0.5 s in all for the port, and the bursts' p99 was 275 and 236 ms. The old rule had 119 in the run between them, on hosts that were less than half as stolen.

**Its least size of 14 packets was chosen by the stories, which are too noisy to rank sizes.** With 12, the story of 0.1% loss had one stall of 40 ms, where 39 is allowed, and a leader's death in a flood cost 392 ms. With 16 the port overflowed after the burst.
That death is worse than before at any size, and with no window too. Five seeds now have 103 to 237 ms, where three had 104 to 114, and other variants had up to 562. The dead replica's neighbour takes its gateway's copies and falls behind. I did not trace it further.

## A flood that went round the queue

Floods on narrow links and on slow disks had one spike of 300 to 400 ms, soon after their start. It had been blamed on the archive's first write. Counting bytes by kind showed light batches at the full offered rate for 75 ms.
Between the first figure of the capacity and a holder's first throttle, admission called every holder light. A worker whose heavy batches have lately waited now keeps those that are over their share heavy.

The archive still matters, by how much the window lets through. These are quiet cancels' p99 in a flood on disks of 30 MB/s, in seeds 0 and 1, with that mend.

| least rate on slow disks | p99 |
|---|---|
| 0.25 MB/s, as it was | 121, 143 ms |
| **1 MB/s** | **191, 199**, and 176 to 210 in six more runs |
| 2 MB/s | 253, 323 |

I kept the second, since in `peak-hour` a spell of slow syncs that the lane did not cause had shut the window to its least rate. That workload needs 2.5 MB/s, and was not run with it.

## On real kernels

`scripts/lossy.py` on an idle machine with 32 cores, with bfccfa7f and this change in turn. [network.md](../docs/network.md#what-links-and-disks-cost) has the second's runs. They were made before three last changes: the least window was 12 packets, the least rate on
slow disks 2 MB/s, and a flood stayed heavy only while batches waited. Other changes lie between the two builds too. Figures are cancels' p99 in ms, calm and in the burst. † marks 2.5 to 12% of stolen time.

| workload | before | after |
|---|---|---|
| Clean | 30, 43 and 36, 122 † | 30, 54 and 31, 55 † with 1,210 late |
| `real-loss-0.1` | 38, 85 † | 31, 75 † |
| `real-loss-two-regions` | 42, 97 † | 33, 98 † |
| `real-loss-1` | 40, 78 and 34, 119 † | 33, 112 and 36, 130 † |
| `real-loss-5` | 74, 151 | 74, 135 |
| `real-disks-small` | 38, 53 | 39, 51 |
| `real-disks-slow` | 72, 78 | 71, 82 |
| `real-lopsided` | 126, 117 | 82, 116 |
| `real-global` | 161, 246 | 161, 279 |
| `real-links-100`: quiet cancels in the whole run | 617, 310, 1,014 † | 120, 115, 150 † |
| Its late messages | 3,414, 40, 9,886 † | None |
| Its dropped packets | 21,644, 15,393, 18,396 † | 2,127, 583, 3,389 † |
| `real-loss-reno`: quiet cancels in the whole run | 782, 934 † | 1,408, 1,505 † |

The clean burst and the one at 1% are slower in the undisturbed pairs. That may be the window's price, and one pair each cannot tell.

## What stands in the way

- **Reno at 1%** is no better, and may be worse. Even its calm p99 is 166 to 611 ms, with 8 to 10 takeovers in a run, where the simulator has 48 ms. So the calm load alone is too much for such connections. The quick pace doubles its packets, and is the first suspect.
- **Links of 10 Mbit/s** collapse with only 4,000 messages a second, so the end of an overload cannot bring them back. Primaries send 4.5 MB/s between them then, and the leader's own part probably exceeds its port.
  I stretched the pace of anchors and batches by the square of how full a quorum's urgent connections were, up to ten or twenty times. Quiet cancels were then answered, but took 0.7 to 1.5 s and blocks stalled 11 times for 6. It is not in.
- **Copies.** At 1% loss, datagrams add 102 MB to the primaries' 140, and 208 to the workers' 251. I cut none. A vote from one follower to another is the likeliest to need no copy, since any four commit, but that is under a quarter of them, and a link does not know who leads.
- **The floors** of `real-links-100`, `real-loss-5` and `real-loss-reno` stay at 80,000. The first two never fell below 895,000 at the end of a second, but an 8-second run with one burst does not measure a lasting capacity.
