# Feeds and queries beside trading

## Feeds

`workloads/feeds.toml` is the signal burst with about 8,400 subscriptions, 300,000 updates a second. It
exited 1: 0.6% of messages were late as counted at the client, and the quiet burst p99 was 83 ms.

A profile showed three kinds of repeated work:

| where | what | change |
|---|---|---|
| The gateway's trading thread, about a tenth of its samples | Each subscriber decoded its market's records again | A block's index holds each market's update ready-made, built off that thread and shared |
| The API's threads | Each WebSocket formatted the same update again | The text of each topic's newest update is kept, and decimals are cut from digits without `format!` |
| The load generator | Quiet senders shared threads with watchers, so parsing feeds held up their reads and writes | Watchers have threads of their own. A feed's height also counts as a block that the client has seen |

So part of the failure was the generator's. I changed all three at once, and the rest of the venue became
faster in the same hour, so these runs do not say what each was worth. At 35350d2, on the 32-core machine:

| workload | exit | late at the client | quiet burst p50 / p99 (ms) | makers' (ms) |
|---|---|---|---|---|
| `feeds` | 0 | 0.000% | 28 / 48 | 43 / 91 |
| `feeds`, again | 0 | 0.001% | 31 / 64 | 95 / 180 |
| `feeds`, a third time | 0 | 0.006% | 30 / 50 | 100 / 159 |
| the same file with `feed = false`, just before | 0 | 0.000% | 28 / 36 | 29 / 40 |
| `signal-burst` | 0 | 0.000% | 26 / 32 | 27 / 34 |

Every promise holds, but feeds still cost latency in the burst, above all for the makers, who follow 60 topics
each. I did not separate the gateways' part in that from the generator's, whose makers parse their own feeds.
With `perf` running, the gateways' threads
took a fifth more CPU with feeds than without, mostly for socket writes, the API took one more core, and the
generator 1.2 more.

The first two `feeds` runs also had one to three seconds outside the bursts with a quiet p99 of 80 to 126 ms.
The third had none. I did not find their cause.

Holding feeds back while trading input waits was not built: they already have only 0.2 ms of work and 16 KiB
of writes in a turn. The next step would be to write feeds from another thread, which means sharing a
connection's TLS state between two. Gateways that serve only feeds, from a follower, avoid the question.

## Queries

Readers get a fifth of an executor's thread, paid after the fact. Gateways took turns, so one holder's 64 deep
books stood before every other query at its gateway. Taking turns by holder is not enough: a book of 65,535
levels a side is charged about 15 ms, which closes the allowance for 75 ms whoever is next.

Each holder now also has an allowance of its own, a quarter of the common one. The holder that has used least
goes first, and while within its own it may overdraw the common one by up to 50 ms of work. Those beyond their
own wait until that is paid back, so the long-run share stays a fifth. In the executor's test, a small query
is answered within 2 ms each time while another holder has 200 requests for a large block queued.

Reads of history for feeds are still made in the operator's name, so they share one queue.
