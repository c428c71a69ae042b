# Logins: what they sign, when they fail, and who holds a place

None of these choices was timed. Each has a test in `crates/gateway/tests/gateway/sessions.rs`.

## "Not registered" from a replica that is behind

`LoginFailed` is final for a client. A gateway gave it when its executor did not know the key twice, 250 ms
apart. An executor that is cut off or behind says just that of a sender onboarded a moment ago.

| option | why not |
|---|---|
| Wait for a few more blocks | An executor that replays a backlog makes blocks too |
| Ask four executors | Commits need four primaries, and all four of their executors may still lag |
| Put a no-op through consensus and ask after it | Exact, but strangers could then fill blocks, and it needs a sender |
| **Compare times** | Chosen |

An answer carries the time of the executor's newest block. "Unknown" stands only if that is later than the
gateway's best guess at the present, plus two round trips. The guess is the later of the venue's clock as the
gateway has followed it, which remembers lag, and the local clock, which shows a lag that was there from the
start. Otherwise the login waits, and ends in `unavailable` after a second without blocks or 5 s in all.

It rests on clocks. A gateway whose own clock is behind, and whose executors have all lagged by the same
amount since it started, can still be wrong. One whose clock is 5 to 10 s ahead says `unavailable` where it
could have said "not registered".

## Relayed challenges

The signature must cover something that the client knows of the server without being told by it. An id in
`Hello` is useless, since the relay forwards it. The hash of `ca.pem` would be easiest for HTTP clients, but
it breaks when a client trusts a bundle or the system's authorities. A TLS exporter is not in Python's
standard library. The hash of the gateway's certificate needs no setting in any client. The price is that a
proxy which ends TLS must show the same certificate, and that a browser's script cannot log in by itself.

## Minting

The new key signs its minter's number. The gateway checks that on the threads that check logins, in the same
queue. In the engine it would cost every executor about 50 µs a mint. The proof is boxed, so an `Action` is no
larger than before.

## Places

A limit by address would break the workloads, which open 60,000 connections from loopback, and any firm behind
one address. Instead the oldest connection that has not logged in gives way when the gateway or its API is
full. Strangers must then out-connect a newcomer's login, rather than sit still. One holder may have 10,000 of
a gateway's 16,000 connections, which is the most that a workload can ask for. Two holders together can still
fill a gateway, and one can fill its API.
