# Whose delay is it?

## The problem

Four rules took a round trip's excess over the kernel's shortest of five minutes for a queue of the venue's own making: the rate of heavy batches, the window at the port, the room for
fetches, and the copies over UDP. BBR does the same. A longer route, a busy host and somebody else's copy all give that excess, and sending less shortens none of them. The
[bugs](bugs/links/README.md) say how each showed.

## Options

| option | verdict |
|---|---|
| Keep the rate, and let its base follow the least recent delay | Not built. In a flood the base would climb with the venue's own queue, and a copy's queue rises and falls |
| Keep the rate only while links drop packets | Built. `real-links-100` failed in three runs of three, as it did without |
| **No rate. TCP shares the links between regions** | Kept. It deletes 300 lines and 18 constants |
| Delete the window at the port too | No. It takes a burst on ports of 100 Mbit/s from 217 ms to 39 in the simulator |
| Pause heavy batches whenever the port seems full, and ignore what outlasts that | Right for every route in the model, and harmful on narrow ports. See below |
| **Pause only for over 25 ms, or if the port has lately carried more** | Kept. The simulator's floods at 100 Mbit/s that I compared are then the same as with no pause |
| Dial again when a route has grown, so that BBR starts right | Not built. It drops what is queued, and somebody else's queue would repeat it |
| Shorten `tcp_min_rtt_wlen` | Not built. It needs root on every host, and still leaves seconds of choking |
| **Reno while BBR's round trip is out of date** | Kept |

## What I guessed wrong

**I took the pause to be free,** since a full port stays busy while it drains. But the window that follows it leaves at once, and two large batches overfill a buffer of 20 ms. Fetches also keep a queue
standing through a pause, which then passes for a route. These are quiet cancels' p99 in ms.

| | a burst at 100 Mbit/s, four simulated seeds | a flood in which the leader dies, three seeds | `real-links-100` |
|---|---|---|---|
| Before | | | 74 to 204; six of seven runs exit 0 |
| No rate, and no pause | 40, 41, 85, 114 | 132 in the first | |
| Always a pause | 77, 69, 72, 167 | 410 in the first | |
| That, and the next batch counts against the window | 40, 39, 38, 40 | 308, 208, 535 | 164 to 317; none of four |
| That, without Reno | | | 162 to 241; none of three |
| That, with answers of 32 KiB while the port is full, and Reno | | 245, 397, 283 | 187 to 400; none of three |
| No rate, pause or Reno, the old room for fetches, the old round, and the next batch counts | | | 50 to 154; three of three |

Counting the next batch helped the burst, but the flood was then not calm again after 2 s in any seed. It is not in. The last row shows that deleting the rate is not what hurt.
The code that landed is like that row in having no pause there, and unlike it in the other four things. Its figures are below.

## On real processes

One region's makers send 100,000 cancels in a second, with packets of 1,500 bytes. The machine was busy, and these are single runs of an early build, which always paused. Figures are their p99 in ms.

| routes grow by | after the change | on routes that were always so |
|---|---|---|
| 15 ms for one replica, in the burst | 71 | 114 |
| 40 ms | 213 | 231 |
| 100 ms for one replica, under steady makers | 585 | 1,039 |
| 150 ms | 744. Before, 90% were in doubt | 1,093 |
| 300 ms, in the burst | 1,083 | 1,367 |

Deleting the rate has a price in a flood of 150,000 a second on a region's uplink of 100 Mbit/s.

| its buffer | quiet cancels' p99, before and after | makers' cancels with an outcome |
|---|---|---|
| 20 ms | 213, 124 | 179,000, 315,000 |
| 200 ms | 262, 443 | 276,000, 495,000 |

On a quiet machine with 32 cores, in turn with the code before, a burst's p99 was as follows. This build also paused always, and counted the next batch.

| | before | after |
|---|---|---|
| `signal-burst` | 49, 38, 38, 41 | 41, 36, 42, 36 |
| `real-loss-1`, which exits 0 in every run | 144, 71, 66, 91 | 93, 75, 81, 97 |
| The same on another host, with shorter answers while the port is full | 117, 141, 78 | 87, 94, 80 |

Up to 6.6% of the time was stolen in the three runs over 100 ms. Without those, the new code may be a tenth slower at 1% loss.

Commit `54f478c3` then ran in turn with the code before, three times, on 32 quiet cores with under 0.5% stolen. The two also differ in some sixty other commits.

| a burst's p99 | before | after |
|---|---|---|
| `signal-burst` | 33, 32, 38 | 34, 35, 37 |
| `real-loss-1`, which exits 0 in every run | 57, 87, 101 | 72, 109, 112 |
| `real-links-100` | 70, 92, 121; two broke `late` | 78, 104, 48; one broke `late` and `stalled` |

So at 1% loss the new code was slower in all three pairs, by a tenth to a quarter.

## What is left

- An independent test of the links, by a model that had not written them, lengthened the far routes by 100 ms and lost 0.1% of packets, under 60,000 cancels a second. In 23 seconds of 30 makers were
  answered in doubt, and about 330,000 cancels never ran. A connection leaves Reno only once its window is below BBR's old one. The code before left 96% in doubt.
- If the links within a region slow down by 8 to 25 ms just as a burst begins, that worker keeps to 14 packets a round trip until the burst has left. A narrow port looks the same.
- One worker's queue still has no bound in time, and lowers no capacity.
- When the leader dies in a flood at 100 Mbit/s, the story's limits hold in some seeds only.
