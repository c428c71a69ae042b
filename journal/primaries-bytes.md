# The primaries' bytes between regions

## Problem

At 80,000 messages a second, primaries sent 7 of the 25 MB/s that cross regions. The aim was half, if that cost no latency.

In the simulator's `calm-then-burst`, each primary sends 500 vertices a second on each link. A follower's is 250 bytes, of which 150 are digests:
six of other vertices and nine of batches. The leader's is 1,400, since it carries the history. Headers add about 80 bytes to each.

So the floor at this pace is high. With followers' vertices empty, the headers and the leader's messages would still take 3.5 MB/s.

## Options

One seed on clean links. The bytes include 78 of headers for each message, and no acknowledgements.

| | MB/s | messages a second | cancels' mean in ms | p99 calm, and in the burst |
|---|---|---|---|---|
| Before | 7.6 | 16,400 | 21.2 | 25.9, 25.3 |
| **A follower renews its links to other followers every 24 ms** | **6.6** | 16,400 | 21.2 | 25.9, 25.3 |
| One vertex in 8 ms where its vote comes after five others | 5.9 | 11,900 | 21.6 | 26.0, 26.2 |
| Both | 5.5 | 11,900 | 21.3 | 26.0, 26.1 |
| Both, and followers vote every second anchor | 4.1 | 7,500 | 23.1 | 28.0, 28.1 |

None is in. The first needs no new message, nothing is ordered by those links, and it makes the stored history smaller. It was taken out again, and is
[a patch](recent-links.patch), because `a_lasting_flood_with_reno_is_no_collapse` failed with it: 2 s after the flood, quiet cancels' p99 was 409 ms.

That is probably chance, and the test now passes by chance too. Over seeds 0 to 5 that p99 was 409, 63, 45, 65, 51 and 49 ms with the change, and 49, 52, 48, 85, 52
and 61 without. The limit is about 72, so one seed in six fails either way. In the bad run, gateways moved between workers a dozen times after the flood, some to
far ones, until one worker's links were full. Mend that, and then apply the patch.

The second is [a patch](fewer-late-votes.patch). Its two tests have never been compiled, and it has not met the simulator's faults. It saves 5% of all bytes between
regions for up to 0.8 ms of the p99, and gives up the sixth and seventh votes, which stand in at once when two others stall. I had expected it to cost nothing,
and did not find out why it does. It would be worth taking where packets are dear, since primaries then send a quarter fewer across regions.

Half is reached only by voting less often, which costs 2 ms. That is one more arm in `speak`, which waits two paces when only the vote has changed.

| not built | why |
|---|---|
| The leader's own vertex is in its message twice, once in the history | It would save 0.3 to 0.6 MB/s, and needs a new message. Followers would have to decode every history |
| Vertices without digests for far followers | It would save about 1.5 MB/s. Any follower may have to lead, and then needs them whole |
| The history once to each region | It would save 1 MB/s, and put a hop before the votes that commit |
