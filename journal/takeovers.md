# Where a takeover's milliseconds went

## Problem

After the leader froze, the cancel p99 was 82 to 94 ms on real processes, against a target of 70. The simulator can time the same faults exactly, so I gave it
a gateway beside every replica and a message every 70 µs (`story/timings.rs`). With 2 ms of jitter and a recent stall at each primary, it came within 3 ms of
the real figures for a frozen leader and a frozen region.

## Steps

| fault | cause | change | p99 in virtual time, ms |
|---|---|---|---|
| Frozen | No cancel waited over 58 ms for the takeover itself. Healthy gateways took an order that awaited its certificate for one passed over, left their own workers, and one chose the frozen worker | An order gets a round trip more (8204e10) | 71 to 49, quiet host |
| Killed | The best successor's suspicion overtook its last vote. One replica passed it over, and the higher term, with the worse leader, won | A replica waits two paces before it passes one over (0c6e8e0) | 39-58 to 35-45, crowded |
| Frozen | One stall of 16 ms gives a leader the longest patience for 20 s or more | That is 37 ms, not 40 | 67 to 62, crowded |

The last is only a trade against false takeovers, and I have not counted those over half an hour.

On real processes (1697e85), three runs of `takeover` exit 0, with 2.4, 0.8 and 0.1% stolen:

| cancel p99 in the second after, ms | |
|---|---|
| The leader is killed | 43, 38, 38 |
| It freezes | 64, 61, 61 |
| It cannot send | 77, 77, 78 |
| Replica 5 freezes | 81, 34, 33 |
| The largest region freezes | 83, 81, 80 |

The first run had nine changes of leader where the others had six, and replica 5 led for part of it. One run of `calm` gave a p99 of 44.3 for quotes and 73.0 for takes.

## Quotes and takes

An order from the leader's region crosses to the next region and back twice, for its certificate and for the vote: 32 ms. A take also waits up to a block, and blocks
cannot be shorter than half the time that a watermark takes to come round, which is those same 32 ms and what the machines add. So 70 ms leaves the machines about 12, and they take 15.

A worker used to take its watermark when a sync ended, in the middle of a batch, so it was covered a batch late. Taking it at the cut gave 1.3 ms in virtual time.
A leader elsewhere only moves the 32 ms to its own region. Only [overlapping an order's proof](leaderless.md) removes them.

## A quorum that meets at a hub

A successor had to hold the highest vote among its promises. If four replicas reach each other only through one, and another holds that vote, nobody could win.
The hub now stands as a last resort, and fetches that chain. Letting every successor do so would cost a round trip where another needs none, and would adopt stranded
cancels that the others drop. The model check has the step, and finds a fork if the vote need not be higher.

An ambush for it still failed a few seeds in a hundred. I found three other causes, the second by reading:

- The hub handed over to a spoke, since its own handicap outweighed any number of replicas out of reach.
- A worker tried its sources by number, so once the hub had a batch it was asked sixth.
- Slow commits raised the length of an outage, so no reopening followed gaps that called for one. Only slow links and disks do now.

## What 40,000 seeds found

None of the 25 failures forked or lost anything. Thirteen were sick seeds. The rest:

| seeds | cause |
|---|---|
| 4 | A cold start was won just as links were reset, with fewer than four clocks in reach. The venue's clock began in 1970 (traced in one) |
| 5 | Cold blocks were over a second apart before the venue had ever traded (traced in two). A cold start now seals nothing |
| 2 | A candidate counted on a replica that was silent, or not caught up, and did not give up. In one, a single slow commit had also stretched every timer |
| 1 | A leader that was handing over to a frozen replica did not suspect itself, and the other three were no quorum |

## And 100,000

On 66d0dbe about 57 failed, none by a fork or a loss. Most were sick seeds, or gateways that went back to a sick worker.

| seeds | cause |
|---|---|
| 11 | A new leader took the open block's age for time in which its watermarks could not exist, and waited two round trips more (traced in one) |
| 1 | On `global`, votes still on their way made the best successors call themselves stranded, so each region promised its own |
| 1 | One slow disk among the four replicas in reach excused an outage. That now takes four |
| 2 | The simulator did not tell the checker of a storm's slow disks |
| 1 | The simulator set the clock before the replicas had told each other theirs |

Of the 338 mild seeds on `global` below 100,000, 11 had stalled, and none does now.

## Slow links that deliver in lumps

With 300 ms really added to every replica on separate machines, the venue had no leader for 9 s, three times in three. The simulator's lags had always passed, since they keep a
stream smooth. My guess is that TCP delivers about once a round trip there, and with that in the simulator 30 of 32 seeds stopped too. A takeover needs four replicas heard within 80 ms of each other,
and the measure of slowness came only from those.

Those silences now grow by what the links have slowed, and the measure keeps a peer for two of its own round trips. Promises that split count as one attempt. Then 2 of 64 seeds fail, by making
fewer than two blocks in the first 5 s. In the one that I read, the leader was deposed before anyone had measured the delay, and the first successor lost.
