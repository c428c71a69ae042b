# What runs on the gateway's trading thread

**Problem.** A gateway passes about 270,000 cancels a second in the burst and should add under 1 ms. It must
also take thousands of TLS handshakes and logins at once (`retry-storm` reconnects 40,000 senders, each to
two gateways), and decode whole blocks for feeds.

All figures here were taken on a 32-core machine that was busy with other work, so they only steered.

**Choice.** One thread holds the state machine, the links and the clients' sockets, so a message crosses no
queue between a client and a worker. The rest leaves that thread:

- Handshakes have a thread that hands over finished connections.
- Signatures and the indexing of blocks are jobs: pure functions that the machine hands out, which a pool
  runs in a real process and the simulator runs in line. A budget on the trading thread was the other
  option. It was not built: 11,000 logins a gateway at 49 µs is over half a second of that thread.
- A block's index is one sorted array of topics and offsets. The trading thread decodes only the records
  that someone follows.

## Signatures

In a profile of the gateways during the reconnection, the job threads had 35% of the samples and the
handshake thread 16%. One Ed25519 check, best of 30 runs of 240:

| verifier | µs |
|---|---|
| ed25519-dalek, `verify_strict`, one by one (44860ee) | 49.1 |
| aws-lc-rs, one by one | 45.4 |
| **ed25519-dalek, `verify_batch` of 24** (35a7b0f) | **28.8** |

The batch check accepts weak keys, so they are refused first. A batch that fails is checked one by one, and
16 bad signatures close a connection, which bounds that cost. The same profile showed P-384 arithmetic: it
is the certificate library's default. Certificates are P-256 since 082f687.

With P-256 and before batching, the 80,000 logins of `retry-storm` took about 2 s, nobody was throttled,
and no message was late as counted from its arrival.

## What was guessed wrong

- I suspected that BBR, the machine's default congestion control, paced the start of a burst on loopback.
  `ss` showed 316 busy sockets with pacing rates of 2.3 GB/s and up, and Reno was no better. It was left alone.
- I expected the state machine to be the cost. At 155,000 copies a second, 59% of the trading thread's
  samples were in the kernel, and no function of ours had over 2.4%. Quiet senders each cost a read and a
  write or two. The next thing to try is fewer sends to the workers.
