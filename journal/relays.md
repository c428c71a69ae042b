# Relays, and books at the gateway

One subscriber to the quietest book made its gateway fetch every whole block, one to a ticker made it ask for all of them 20
times a second, and each new subscriber cost an executor a snapshot. The first two grew with the gateways.

## What was chosen

The options were weighed, and only the chosen ones were built and timed.

| question | chosen | passed over |
|---|---|---|
| What a relay speaks | An executor's own stream and queries, with a list of topics. A cut block is still a block, so one `Supply` serves gateways and relays, with or without relays above it | A stream and a cursor for each topic: a second way to feed a gateway, and thousands of cursors to move when a relay dies |
| A topic that is added | Lists have editions, and a block that was cut for an older one is fetched again | Waiting for the relay to confirm, which does not cover a subscriber that resumes |
| What relays send each other | Whole blocks and all tickers, always. A spare is then warm | The union of their topics. With hundreds of gateways that is nearly all, and a loss would send requests up to the executors |
| All of a gateway's relays are lost | Its feeds end | Falling back on executors, which hundreds would do at once |
| Headers, `blocks` and old history | From an engine, as before. Seals wait for headers, and released SDKs know no relay as a source | Through relays, where readers of the past would evict the present |
| Tickers | A relay holds a question until its own next answer comes, so levels add no interval | Pushing them, which needs another message and its own flow control |
| The `depth` topic | The whole top as a `BookSnapshot`, in 24 shapes. The view and its JSON are made once; the binary frame is written for each subscriber | Changes within the top, which a slow reader could not skip |

An executor's view of a book may hold part of the open block. That block names every level that it touched, so a kept book is
exact one block later, and is shown only from then on. A book's first subscriber waits for that block.

## Executors against gateways

One machine of 32 cores that other work shared, a dev build, 3,000 messages a second, and 3 s for each figure. Each gateway has one
subscriber to the quietest book, and one to its ticker. Six relays are all roots. Figures are sums over the seven executors, as
*without subscribers → with*.

| gateways | relays | MB a second | queries a second | their threads, % of a core |
|---|---|---|---|---|
| 7 | 0 | 0.24 → 3.4 | 0 → 136 | 41 → 49 |
| 7 | 6 | 3.0 → 3.0 | 119 → 119 | 52 → 59 |
| 100 | 0 | 0.81 → 45 | 0 → 1,917 | 75 → 117 |
| 100 | 6 | 3.4 → 3.5 | 118 → 119 | 80 → 80 |
| 200, cores full | 0 | 1.3 → 81 | | |
| 200, cores full | 6 | 3.7 → 2.9 | | |

The second row shows how noisy the CPU is: the executors did the same in both. With 7 gateways, killing a root took their bytes from
2.9 to 2.5. In virtual time, executors send the same bytes for 900 gateways as for 7. What still grows is not feeds: heartbeats and
notices, about 0.3% of a core for each gateway.

## Subscribers on one core

The busiest book, with the gateway held to one core. All of a row's subscribers together cost the executors one query.

| topic | subscribers | % of the core | of that, in the kernel | updates a second, each | MB a second |
|---|---|---|---|---|---|
| `depth`, binary | 10,000 | 97 | 81% | 8.9 | 51 |
| `depth`, WebSocket | 4,000 | 94 | 72% | 8.6 | 53 |

WebSocket misses the aim of 10,000. An update is 1.5 kB there against 0.6, and the kernel's part includes the receivers' end of a virtual
link. They joined while the book stood still: on a busy core and a loaded machine, only 40 to 80 a second got in.

## The age of books

`feeds.toml`, cut to 8 s and one burst, on a dev build, once each. Age counts from a block's first arrival at any client, in ms.

| relays | p50 / p99 | in the burst | verdict |
|---|---|---|---|
| 0 | 8.5 / 51 | 33 / 122 | Every promise held |
| 6, in two of the three regions | 12 / 642 | 38 / 77 | Every promise held |

The aim is 100 in the burst. **The 642 is unexplained.** It fits one gateway standing still for a second, which is how long a source
that reports blocks and sends none is given. Two more runs with relays met an overloaded machine, broke promises of service, and had
p99s of 1.9 and 9.3 s. Their books were still right.

With the makers cut to 10,000 a second and a burst of 50,000, on a loaded machine, three runs each way did not show it again. The p99s
were 64, 71 and 78 with relays (114, 122 and 143 in the burst), and 33, 279 and 1,507 without (63, 165 and 805; the last run failed).

## Is the check sharp?

With editions ignored, so that any cut block passes for any topic, the checker failed all nine of the simulator's first 25 seeds that have relays.

## What is left, in order

1. Books are too old in a burst: [hundreds-of-gateways.md](hundreds-of-gateways.md#the-relays-tree) has their ages on separate machines.
2. Hyperliquid's `l2Book`, `bbo` and polled channels query an executor from each gateway. `l2Book` needs counts of orders, which no
   block has. A relay could share one answer among its readers, as it does for tickers.
3. A gateway's API takes 8,192 connections, and a busy one lets newcomers in slowly.
4. The Rust SDK leaves a gateway that ends a feed as `unavailable`. If every relay is lost, its subscribers keep changing gateway.
5. A workload cannot name one relay as a fault's target.

A new topic that is made from records needs its places in `Body::index` and a line in `Index::cut`, or a `Topic::basis` that has them.
