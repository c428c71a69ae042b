# Nothing on a working thread waits for the outside world

**Problem.** With every node's log collector stalled, the venue traded until one replica died. The other six then each logged "link down" on their machine's thread, and
froze at the same instant. A second test showed a removed gateway carrying a withdrawal: the new cluster file had been unreadable for 2 s, and `chmod` changes neither a
file's time nor its length. So every call in `node`, `net`, `cluster`, `monitor` and the command line that waits for something outside the process was listed.

| call | who waited | now |
|---|---|---|
| Writing a log line | Every thread | `LogQueue`: one thread writes, and the oldest of 4,096 lines is dropped and counted |
| The reason for an exit or a restart | The main thread, for ever | It waits 1 s at most |
| A panic's message | The thread that panicked, so the process stayed half alive | Through the queue |
| `up`'s guide and remarks | The task that posts the demo's prices and hears Ctrl-C | A thread, and the queue |
| Looking up a peer's name | One thread for all peers, which also watched the cluster file. A dead name server delayed redials of plain addresses, and removals | `Names`: a thread for each look-up, and the last answer stands meanwhile |
| Reading the cluster file | That same thread | `Watch`, on its own thread |
| Reading a public certificate | TLS handshakes and logins, under a lock that the gateway's thread also took | `Watch`. The lock covers only the swap |
| Appending to the throttle file, and rewriting it | The thread that serves `/health` and hears SIGTERM | `ThrottleWriter` |
| The page's reads of the cluster file | The page's only thread, which in `up` posts prices too | The blocking pool |
| Asking a machine for its status | Never for over 1 s, but 64 callers at once made `/health` say 503 | Callers queue, one at a time |

These still wait, on purpose:

| call | why |
|---|---|
| Reading keys, and looking up the node's own name | Only at the start, before it serves |
| Syncing an epoch's mark, on the machine's thread | It is the node's own disk, once an epoch, and must come before the node links in that epoch |
| Standard output of a command that is not a node | Its reader sets the pace, as in any pipeline |
| A launcher's write of faults to a paused child | It takes 64 KiB of changes during one pause, and only tests make any |
| `/proc/self`, for `/status` | The kernel's memory |

The gateway's pool runs only computation. `status` and the page share tokio's blocking pool for names, which has a thread for each of the 512 nodes that they ask at once.

**The log.** `tracing-appender` has a lossy queue, but it drops the newest line, which is the reason for the exit. A queue that drops the oldest is 50 lines. Making standard error
non-blocking would change it for every process that shares it, and would cut lines in half.

**Watched files.** Adding `ctime` would have mended the case that was seen, and not a passing `EMFILE` or `EIO`. The files are small, so `Watch` reads them whole about three times a second,
and treats an error as one more content. Nothing is inferred from metadata.

**Addresses.** Each failed dial moves on to the name's next address, and one that worked is kept. `status` tries all at once. A node listens on the first of its own name's that the machine has.

## Listeners

| listener | was | now |
|---|---|---|
| Peers | 4,096 handshakes of 3 s, and then it turned newcomers away, so silent callers kept peers out | The address with the most loses its oldest. 64 accepts a turn |
| Admin and metrics; the page | No bound, and no timeout | `serve_http`: 128 connections, 10 s to ask, 30 s in all |
| Admin over TLS | 64, but it paused 5 ms after each accept, so a full backlog delayed `status` by 20 s | The same `serve_http` |
| Clients, HTTP and WebSocket | Bounded, with timeouts, and the largest gives way | Unchanged |

`serve_http` takes one request a connection, so that "has asked nothing" means idle, and a caller's certificate is judged for each request.

**Tests.** `tests/operations/stalls.rs`, the last three of `crates/io/net/tests/admission.rs`, and those in `names.rs` and `throttles/writer.rs`.
