# How a gateway shares its time

## Problem

One thread reads and writes all of a gateway's sockets, and each of its queues had a budget of bytes for a turn. Sockets that one read did not empty shared 32 KiB, or 700 cancels, while quiet ones got
over 200 system calls. In a burst of a million, a maker's cancel lay unread for 18 to 60 ms on average. A budget of 512 KiB had been tried, and doubled quiet senders' p99: the turns grew longer, and their budget did not.

Clients then made it worse. Every connection with a late message pinged both its gateways each 45 ms. A maker whose ping lay behind its own backlog took the gateway for dead, and sent everything again through another.

## What changed

| change | what it replaces |
|---|---|
| Each queue has a share of the turn's time. Quiet and busy connections get about half each | The budgets of bytes |
| A late message has the gateway pinged only when its wait has doubled | A ping every 1.5 usual waits. For a wait of 300 ms that is 5 pings, not 11 |
| The keys that were answered ahead of their block are listed, and indexed only for a copy that may be a retry | A hash table that outgrew the cache. Searching it was about 40 ns of each new copy |
| After the first, a flooder's throttles wait up to 4 ms to share a packet | A write in every turn. In `flood`, 62% of the gateways' time was the kernel's |
| [Workers index less](unindexed-batches.md) | |

The shares come from the profile and by arithmetic. No other values were tried.

## Figures

One quick build of about commit 6f617e8b, with [switches](gateway-switches.patch) that turn each change off. Each row is **one run** of 5 s with one burst of `big-burst`, on 32 cores.
The first three had under 0.6% stolen, and 1.3 cores in other use. Threads' times are summed over the seven, from `perf`, for the 400 ms from the burst's start.

| | workers' threads, ms | gateways' threads, ms | mean ms unread | copies sent twice | makers' p50 / p99 | quiet p50 / p99 | `late` |
|---|---|---|---|---|---|---|---|
| All off | 1,936 | 1,808 | 34.0 | 140,000 | 110 / 391 | 73 / 169 | 86,203 |
| Only the workers' change off | 1,774 | 1,766 | 4.6 | 15,700 | 122 / 224 | 86 / 162 | 0 |
| All on | 1,151 | 1,395 | 3.7 | 400 | 53 / 154 | 52 / 299 | 0 |

- The workers' change alone saves a third of their time in the burst. The gateway's four together end the wait in the socket, and nearly all of the clients' second copies.
- **Those four have no figures of their own.** The next three runs, with budgets of bytes, with the old pings, and with all on, met 10 cores in other use and 3% stolen. Their makers' p99 was 1,636, 932 and 2,265 ms,
  and the load generator itself was up to 2 s late. The table of answers and the gathered throttles were never timed alone.
- **Quiet senders' p99 got no better, and in the one clean run it was worse.** There the load generator was once 154 ms late, and one executor was full for 50 ms longer than the rest. I did not find which was the cause.
- With all on, no gateway's or worker's thread was over 82% busy in any 50 ms, and executors' were at 100%. Their queue was 22 of a cancel's 63 ms. So the limit has moved there.

With all on and the machine quiet, one burst of `burst-retry-storm` kept every promise. None of its 578,000 retries entered a block, and the p99 in the burst was 35 ms for makers and 34 for quiet senders.
`retry-storm` kept every promise too, with 186 duplicates in 1.6 million entries.

**The `cheat-` files are not settled.** Seven ran, two at a time, with 15 more cores in other use and up to 6% stolen. `cheat-junk` and `cheat-lone-burst` passed. `cheat-keys`, `cheat-one-gateway`, `cheat-orders`,
`cheat-weights` and `cheat-sockets` broke promises of service, and none of safety. Run all twelve on a quiet machine. If `cheat-sockets` still refuses too late, suspect the 300 µs for reading throttled
connections: a share of time buys fewer reads on a starved thread than a budget of bytes did.

## Not built

| option | why |
|---|---|
| Read throttled connections only every few milliseconds | It would save the other third of a flood's packets. But a holder that is throttled for quotes may be within its share of cancels |
| Put a maker's first read of a turn among the busy ones | One large message would then cost a quiet sender its place |
| No second notice of a heavy cancel | An earlier trial saw no gain |
