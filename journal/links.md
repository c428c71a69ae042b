# Links, and delay without a proxy

## Problem

The budget for every overhead on a cancel's path is about 10 ms, and the path crosses six or seven
threads. The test machines have no `netem`, so the regions' delays must come from our own code without
becoming what we measure.

## The loop

Each machine gets one thread with mio and rustls, rather than tasks on an async runtime. The roles are
already state machines, and one loop turn gives a natural point to coalesce writes. I did not build the
async version. Two details came from reading the libraries: mio rounds a timeout up to a millisecond,
which is a whole pace, so deadlines use a `timerfd`; and rustls reads 4 KiB at a time, so streams read
into one large buffer first. I began with rustls's `ring` provider, found it deprecated, and moved to
`aws-lc-rs`.

A profile of `signal-burst` on a busy machine, as shares of each role's hot thread:

| role | `write` | `read` | `epoll` | TLS | the `net` crate's own code |
|---|---|---|---|---|---|
| worker | 27% | 5% | 9% | 8% | 3% |
| primary | 25% | 6% | 16% | 8% | 3% |
| gateway | 29% | 11% | 8% | 9% | 3% |

So little is left to gain inside the crate. The cost is in the number of sends, which the machines decide.

## Delay

| option | cost for each message | verdict |
|---|---|---|
| A proxy process | Two more sockets and two more wake-ups | Not built |
| The sender holds it | A timer wake-up on top of the receiver's; a paused or killed sender stops what is already "on the wire" | Not built |
| The receiver holds it until a stamped time | One wake-up on arrival and one when due | Kept for delays under 4 ms |
| The same, with the socket in a second `epoll` set that nobody sleeps on | One wake-up when due, and a shared scan every few milliseconds | Kept for longer delays |

I chose by counting wake-ups, not by a benchmark. The last option flatters a little: reading and
decrypting happen in lumps, before the message is due. It also has no slow start and no limit on
bandwidth. Senders could have lumped their writes to far peers too, since the stamps would still be
right. I left that out, because real nodes could not do it and the benchmark would mean less.

## Cuts

A cut must be silent, and machines rely on a link never losing a message from its middle. So a cut
drops nothing: the receiver stops reading, as if TCP were retransmitting, and gives the link up after
the same five seconds as a real one. Faults arrive on a child's standard input, so that no endpoint of
a real deployment can inject one.
