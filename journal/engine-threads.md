# One engine thread or several

Commit 5265f1c has a prototype, run with `cargo bench -p tidewater-engine -- parallel`. Eight whole engines
each take an eighth of the markets, and meet at a barrier after each commit and each seal. The shards are
fixed, and the state hash was the same on 1, 2, 4 and 8 threads.

It is an upper bound and not an exchange. A cancel does not name its market, so the prototype routes it by
looking at the whole input beforehand. Each shard has its own copy of every account, so there is no cross
margin, and its own keys, so a key could run once in each.

The sustained mix in ns a message, from one run on a machine with a load average above 100:

| skew of markets | busiest shard | one engine | shards on 1 thread | 2 | 4 | 8 |
|---|---|---|---|---|---|---|
| even | 13% | 880 | 785 | 411 | 237 | 1,841 |
| Zipf 1.1, as in the workloads | 27% | 689 | 536 | 341 | 206 | 124 |
| one hot market | 98% | 412 | 653 | 376 | 406 | 400 |

The noise is large: 124 is better than a shard with 27% of the work allows, and 1,841 is most likely a thread
that lost its core while the others spun at the barrier. The shape is still clear. At the usual skew the
busiest shard caps the gain at 3.7 times, before paying for shared margin and keys. With one hot market, which
is what a signal makes, there is none.

I kept one thread. Seven replicas with four engine threads each would take 28 of the 32 cores that also run
the workers and gateways, and a barrier every millisecond turns any lost time slice into latency for all.
