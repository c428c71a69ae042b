# The burst on small machines

## The problem

On 36 virtual machines the burst's cancels took 50 ms at the median and 186 at p99 (f5e996f). The floor, a program that only sends,
syncs and answers, took 27 and 40 on the same machines a minute later.

I logged every message between nodes with its time, matched sends to receipts, and followed each cancel batch from its cut to
its notices. The logging was never committed. Stages are p50 / p99 in ms, for the best and the worst replica of one run.

| stage | outside a burst | in a burst, best | in a burst, worst |
|---|---|---|---|
| From the leader's anchor to its commit | 15 to 21 / 22 to 26 | 22 / 30 | 25 / 37 |
| **From the commit to the end of its execution** | 1 / 3 to 8 | 3 / 16 | **31 / 250** |
| One hop, beyond the wire | 1 / 5 to 7 | | 2 to 3 / 11 to 19 |

So there were two losses. Executors were slower than the burst, each in its own way: the same entries took 340 ns on one machine and 690 on another.
And every hop paid for the packets: a replica with four workers made 20,000 writes a second to other machines, where the floor, by count, makes about 8,000.

## What was kept

All figures are p50 / p99 of the burst's in-share cancels, in ms, one pair for each run. The hosts drifted by 10 ms within minutes, so only
neighbouring runs compare.

| change | without | with |
|---|---|---|
| The gateway's second executor answers heavy cancels too, where it answered only quiet ones (3a4ca8f) | 66 / 237 | 66 / 125, 56 / 124, 58 / 105 |
| Primaries and executors no longer rest a quarter pace between turns (3a4ca8f). One worker; the figure is the whole run's quiet median | 33 | 31 |
| A pace of 4 ms where four workers share a machine (3b8c430) | 66 / 111, 46 / 82, 50 / 82, 52 / 86 | 56 / 87, 43 / 60, 45 / 78, 42 / 73 |

The first was measured with a second executor that sent every notice. What landed sends only those of cancels, so that a flood of orders is not reported twice.
It leaves the median alone and halves the tail, since executors are slow one at a time. The last two runs at 4 ms also had the aligned beat below.
The engine's own gains are in [executor-costs.md](executor-costs.md).

Fewer workers do more than any of these. With one a replica, the same machines gave 45 / 82 between runs of 63 / 130 and 59 / 259 with four, and later 34 / 56.
Two gave 36 / 62. Workers are for spreading over machines, and the manual says so.

## What did not help

| option | result |
|---|---|
| Cutting batches every 4 ms while anchors stay at 2 | 59 / 259 against 63 / 130. It saves a fifth of the packets, and neither syncs nor votes |
| Co-located workers cut, sync and stream on the same ticks, so that their packets leave together | 53 / 89 and 54 / 85 against 50 / 82 and 52 / 86 |
| A pace of 3 ms with four workers | 59 / 162 and 44 / 71 |
| A pace of 1.3 ms with one worker | 38 / 80 against 34 / 56 |
| Logs in memory, to see whether syncs hold packets up | 55 / 130 against 63 / 113; with one worker, 47 / 77 against 45 / 82 |
| CUBIC in place of BBR | 56 / 124 against 66 / 125 and 58 / 105 |
| The executor pinned to the last core | 80 / 279 against 63 / 113. That core takes the network's interrupts. On another core, with one worker: 42 / 79 against 45 / 82 |
| A worker's demand waits to share a packet with its receipts | Landed unmeasured, and taken back: it broke a test of links, and costs an idle worker a wake-up |

## Not built

- **One connection between two machines for all their workers.** It is the only way that I see to 30,000 segments a second with four workers. It would
  make them one worker in all but name, and an operator can have that by setting `shards`.
- **Neighbours that pass on lost batches.** With 1% loss between regions the burst took 52 / 89 with four workers and 44 / 74 with one, and the floor 31 / 79.
  The tail is already the floor's.
- **Holding orders back while executors are behind.** Ordinary orders are about 40% of the executor's time in a burst, so this would end its queue.
  But quiet senders' orders would then wait for heavy holders' cancels.
- **Packing notices and submissions.** By count it saves a quarter of a gateway's bytes.

## What I guessed wrong

- I took the first builds for experiments without link-time optimisation. They were slower than a release, so rows compare only within themselves.
- Twelve other busy machines of the same cluster probably shared its hosts. Four workers went from 55 / 97 to 40 / 85 when those were removed, though the
  engine had changed too.
- I expected TCP's congestion control to hold the burst back. Links added 2 or 3 ms at the median, and the executors ten times that.

## An idle venue

A worker ran admission's control step every 5 ms and told its siblings, with no traffic at all, and each wake-up was followed by a rest, which is a second one.
Since 2e05fd8 the step is 50 ms after two idle seconds, and a loop rests only when its last two wake-ups were within a pace. A worker went from
970 wake-ups a second on `local` to 540 on `continental`, whose emulation adds about 170.

## One worker on one machine

`bench` now runs one worker a replica (4ec0a77). In turn on one machine that others also used, the burst's median was 26 and 28 ms with one, and 31 and 30 with two.
A replica took 1.0 and 1.3 cores against 1.8 and 1.7. The p99s, 55 and 78 against 83 and 49, were set by [page faults](page-faults.md) and say nothing of workers.

## Slow links

With 300 ms really added to every replica, four runs of four had no block for 6 to 10 s, where emulated delay had passed. I blamed TCP: neither CUBIC nor a
4 MB receive window cured it. The logs showed split promises and no leader. 1697e85 mends that, and the longest gap is 2.5 s. A cancel still takes 3 to 5 s there, probably since
windows that fitted a round trip of 20 ms must grow thirtyfold. I did not trace that.
