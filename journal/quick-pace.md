# A pace of 1 ms while there are cores to spare

**The problem.** A cancel waits in turn for a batch, an anchor and a worker's sync, and each comes once in a pace of 2 ms. Half that pace had been [tried twice](the-tail-in-the-burst.md), and dropped for the CPU that it takes from a full machine.

**The choice.** A pace under 2 ms now holds only while the machine is under two thirds busy, and while the thread's own turn fits in it. All timers go by 2 ms, so nodes need not agree on which pace they are at.
The leader also falls back once its commits are slow. One machine with 32 cores asks for 1 ms. Separate machines do not, since it doubles the leader's messages between regions.

## Figures

`signal-burst` ran in turn on a quiet, slow 32-core machine, in quick builds. "After" has this pace, [early orders](early-orders.md) and [even blocks](even-blocks.md). Every run exited 0. Times are in ms.

| | before | after |
|---|---|---|
| Cancels in the bursts, p50 | 37.0, 34.4, 31.1 | 34.6, 30.5, 30.8 |
| Their p99 | 65.1, 45.2, 39.3 | 46.5, 39.5, 38.6 |
| Makers' quotes, p99 | 50.9, 54.4, 47.3 | 40.5, 34.1, 34.0 |
| Snipers' takes, p99 | 128.6, 111.9, 87.4 | 82.6, 76.6, 74.2 |
| Cores over the whole run | 15.0, 14.2, 14.4 | 16.3, 16.4, 16.6 |
| Stolen, % | 3.0, 0.3, 0.5 | 1.3, 0.7, 0.9 |

**Between the best runs, cancels gain under 1 ms for a seventh more CPU.** Only the wait for a batch fell, from 0.7 to 0.4, and the wait for a proposal from 11.4 to 10.8. The votes took 0.6 longer, perhaps since all logs share one disk.
The aim of 32 was missed. `big-burst` was no worse in one run each: 378 against 452.

In that build, loops that were busy still rested for up to 1 ms. They now rest for up to 0.5, as in the first trial, and that has not been timed on a quiet machine. The trial was one short run each on a faster machine, beside other load.

| stage of a cancel in the burst, mean | 2 ms | 1 ms |
|---|---|---|
| Unread, gateway, to the worker | 1.6 | 1.0 |
| For a batch; its sync | 0.8; 1.9 | 0.4; 1.7 |
| Proposal, pacer and votes | 22.1 | 19.6 |
| Executor, and the reply | 4.6 | 2.0 |
| At the client, p50 / p99 | 29.6 / 44.3 | 25.0 / 36.2 |
| Cores over the whole run | 13.9 | 16.2 |

## What is left

- In two of the six runs above, the wait for a proposal was 14 to 15 ms in place of 11, and quiet cancels were 3 ms slower all through. That is what a leader outside the largest region would cost. I did not confirm it, nor find why it would not hand over.
- The two syncs in a row take about 4 ms in a burst. A worker could sync when an anchor asks for it, and not on its own beat.

## By itself

One quick build ran `signal-burst` at each pace in turn, on an idle host with under 0.1% stolen. Every run exited 0.

| | 1 ms | 2 ms |
|---|---|---|
| Cancels in the bursts, p50 | 26.4, 29.8, 26.1 | 28.1, 28.1, 27.8 |
| Their p99 | 32.8, 38.8, 32.5 | 34.6, 34.9, 34.2 |
| Makers' quotes, p99 | 30.4, 36.3, 30.7 | 32.0, 32.0, 32.0 |
| Snipers' takes, p99 | 60.0, 72.1, 58.9 | 60.9, 61.8, 61.3 |
| Cores of the busiest replica | 1.59, 1.56, 1.61 | 1.19, 1.17, 1.17 |

**It stays.** In two runs of three it took nearly 2 ms off every cancel and quote, for 0.4 cores a replica that would have been idle. The aim of 32 is still missed, by half a millisecond.
In the other run every class was about 3.7 ms slower, calm or not. That is again what a leader outside the largest region would cost, and again it was not confirmed. Three runs cannot say whether the shorter pace makes it likelier.
