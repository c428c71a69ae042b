# What each interface costs

`cargo bench --bench clients` at 5c9ae9a, seven replicas on loopback with no injected delay, medians. The
32-core machine had a load average between 40 and 140 from other work, so these figures only show where
to look.

| | Rust client | WebSocket | HTTP | Python SDK |
|---|---|---|---|---|
| one cancel | 2.9 ms | 3.2 ms | 4.2 ms | 3.6 ms |
| cancels a second, many at once | 182,000 | 230,000 | 41,000 | 10,300 |
| book, 1 level | 0.39 ms | 0.48 ms | 1.00 ms | 0.68 ms |
| book, 1,000 levels | 0.58 ms | 1.6 ms | 2.9 ms | 2.6 ms |
| 150 markets | 0.53 ms | 1.3 ms | 2.3 ms | 2.8 ms |
| 20,000 open orders | 32 ms | 69 ms | 100 ms | 158 ms |
| feed of 20,000 orders | 11 ms | 117 ms | | 194 ms |

## Python's rate, the widest gap

A profile put asyncio's task and timer for each message at the top, with the WebSocket library's work for
each frame spread out below. CPU time of the client for one cancel, in three runs of 20,000 against a
stand-in gateway that answers at once, on the same loaded machine:

| version | µs |
|---|---|
| a task, a timer and a frame for each message (5c9ae9a) | 144, 109, 88 |
| no task or timer unless the first copy fails | 95, 102, 92 |
| that, and arrays of messages in both directions | 54, 79, 58 |

I expected most from the first step, and it is within the noise. The arrays made the difference. They are
part of the API rather than a trick inside the SDK, since any language with a slow WebSocket library pays
the same. Replies come in arrays only on request, so that the simplest client stays simple.

## HTTP's extra half millisecond

Tokens are sealed rather than stored, so at first each request opened a connection to the gateway's thread
and logged in on it: two round trips where WebSocket has one, which fits 1.00 ms against 0.48. A table of
sessions by token would let clients make the server hold memory. Instead a TCP connection keeps the session
of its last request, so the limit on connections bounds them. I have not measured the result.

## On a quiet machine

The same command with nothing else running, at 35350d2, one run. In brackets is a run half an hour earlier,
before the change below and with a slower venue.

| | Rust client | WebSocket | HTTP | Python SDK |
|---|---|---|---|---|
| one cancel | 4.6 ms | 4.8 ms | 5.0 ms | 5.1 ms |
| cancels a second, many at once | 213,000 (175,000) | 310,000 (245,000) | 34,000 (31,000) | 63,700 (14,800) |
| book, 1 level | 1.2 ms | 1.2 ms | 1.2 ms | 1.2 ms |
| book, 1,000 levels | 1.2 ms | 1.4 ms | 1.7 ms | 1.8 ms |
| 150 markets | 1.2 ms | 1.5 ms | 1.6 ms | 2.1 ms |
| 20,000 open orders | 32 ms | 52 ms (71) | 54 ms (75) | 69 ms (171) |
| feed of 20,000 orders | 4.9 ms | 54 ms (105) | | 99 ms (145) |

Python's rate was again the widest gap, and the earlier profile had missed why: `perf` put 40% of the
process in the garbage collector. Each message in flight held several closures, `execute_all` kept every
message's future until the end, and each decoded reply was tracked. The closures are now methods, settled
messages are dropped as they come, and replies are untracked. That gave about four times the rate, of which
the venue's own gain explains at most 1.3.

The floor of 1.2 ms for a query is the rest that the gateway's and the executor's loops take between turns
([wake-ups.md](wake-ups.md)). HTTP's rate is its 256 connections divided by the time of one cancel.

## A million cancels

Commit c927d376, in one run on 32 idle EPYC cores. Times are in ms. The benchmark had stopped printing, since it asked Hyperliquid's API
for more open orders than that lists.

| | Rust | WebSocket | HTTP | Python | Hyperliquid |
|---|---|---|---|---|---|
| One cancel | 3.5 | 3.0 | 3.2 | 4.3 | 3.6 |
| A million, one to a message, a second | 151,000 | 191,000 | 39,000 | 26,000 | 18,500 |
| Gateways' CPU for each, µs | 3.6 | 6.8 | 64 | | 177 |
| A million, 200 to a message, a second | 1,291,000 | 523,000 | 595,000 | 259,000 | 379,000 |
| A book of 1,000 levels | 1.2 | 1.8 | 2.1 | 2.4 | |
| 20,000 open orders | 38 | 88 | 87 | 95 | |

The cancels name orders that never were. HTTP and Hyperliquid's API have one request in flight on each of 256 connections, and the latter signs each.

Failover had given each of Python's messages a timer again. These are µs of its CPU for a cancel, in turn on a busy machine:

| | |
|---|---|
| Before | 71, 67 |
| One timer for all that await their first review, and an outcome settles its message with no future between | 44, 43 |
| That, with fewer checks of types, and `execute_all` lets each 128 leave while it makes the rest | 36, 35 |

Its rate there rose from 12,700 to 24,000. The old code was not timed on the idle host.

## Mass quotes

Commit fd7f2a17, in a `quick` build, in one run on 32 idle EPYC cores of a slower host. Times are in ms. The run was stopped before TypeScript's column, and Hyperliquid's was not asked for.

| | Rust | WebSocket | HTTP | Python |
|---|---|---|---|---|
| One cancel | 4.2 | 4.4 | 4.2 | 3.3 |
| A mass quote of 2 orders; of 64 | 4.1; 4.1 | 4.4; 4.6 | 4.3; 4.6 | 3.6; 3.9 |
| A million cancels, one to a message, a second | 112,000 | 183,000 | 41,000 | 23,000 |
| The same, 200 to a message | 1,027,000 | 562,000 | 631,000 | 268,000 |
| A book of 1 level; of 1,000 | 0.7; 0.7 | 0.7; 1.7 | 0.8; 1.9 | 0.9; 2.0 |
| 20,000 open orders | 78 | 106 | 112 | 125 |
| A feed of 20,000 orders | 6 | 79 | | 139 |

A mass quote costs no more than a cancel through any of them. Nothing was changed.

## Left

Open orders are slow through every interface, and the engine reads all of a sender's orders on the account to find each page of 1,000.

A JSON feed costs about 2.7 µs a record, writing and reading together, ten times the binary one. Each decimal
and symbol is a `String`, and serde buffers tagged objects when it reads them.
