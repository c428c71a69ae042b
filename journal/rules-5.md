# Rules 5: one engine, with named switches

## The problem

Independent tests of 0.4.0 found about fifty bugs whose fixes change what a block does. That release had promised that the next
would install while the venue trades. So new nodes must make 0.4.0's blocks, bugs and all, until `finalize`.

## The options

| option | for | against |
|---|---|---|
| A frozen copy, as for earlier rules | Any new layout | Those copies only replay. This one would have to serve clients, and is over 20,000 lines |
| **A switch for each fix** | One engine, and queries are fixed at once | A forgotten switch forks a mixed venue |

The guard is recordings of 0.4.0's engine: its own tests, and each fix's test. One test replays them under rules 4. Another turns each
switch on alone, and fails if no recording notices. They caught one forgotten switch: the purpose of a payment was stored under rules 4 too.
`tests/live_upgrade` takes a trading venue from 0.4.0's own binary forward, back, forward and through `finalize`, all by SIGKILL.

## The cost

`tidewater bench workloads/signal-burst.toml`, on one 32-core AMD EPYC, with the two builds in turn. The new one is 7a5fe18f, which has
all but a few small fixes. These are in-share cancels in bursts. No fix was timed by itself.

| run | 0.4.0: p50, p99, ms | stolen | rules 5: p50, p99, ms | stolen |
|---|---|---|---|---|
| 1 | 32.7, 47.9 | 1.2% | 31.4, 40.0 | 0.3% |
| 2 | 28.0, 34.5 | 0.04% | 30.4, 38.2 | 0.4% |
| 3 | 34.3, 55.4 | 3.4% | 33.6, 43.5 | 0.06% |

The medians favour the new build only because the host took more from the old. Against 0.4.0's quiet run, p99 is 4 to 9 ms worse. The
cause was not sought. `retry-storm` and `lagging-worker` exited 0 in three runs each.

The same with 6cb2ff3e, whose gateways also note each holder's outcomes, and whose closing takes check margin twice. All six runs kept
every promise. Snipers' takes had p99s of 87, 99 and 94 ms, against 90, 80 and 91.

| run | 0.4.0: p50, p99, ms | stolen | 6cb2ff3e: p50, p99, ms | stolen |
|---|---|---|---|---|
| 1 | 31.3, 42.5 | 0.5% | 29.9, 38.2 | 0.1% |
| 2 | 28.9, 36.2 | 0.15% | 34.0, 44.5 | 1.2% |
| 3 | 28.8, 39.6 | 0.1% | 33.0, 44.8 | 1.6% |

The same with 1aefd37f, whose gateways also remember the keys that they have just answered. All six runs kept every promise.

| run | 0.4.0: p50, p99, ms | stolen | 1aefd37f: p50, p99, ms | stolen |
|---|---|---|---|---|
| 1 | 29.4, 40.2 | 0.3% | 29.9, 46.8 | 0.1% |
| 2 | 28.9, 36.4 | 2.7% | 32.7, 45.3 | 2.8% |
| 3 | 31.0, 40.2 | 0.1% | 37.8, 64.0 | 3.4% |

The last fixes, against the build before them. On a cancel's path they set a bit for each key, and add a load at the worker and three
branches. All six runs kept every promise, and stolen time explains more than the builds do.

| run | d8cbd627: p50, p99, ms | stolen | 2bad44d5: p50, p99, ms | stolen |
|---|---|---|---|---|
| 1 | 37.0, 53.5 | 3.0% | 34.1, 45.8 | 0.7% |
| 2 | 37.1, 59.5 | 2.7% | 29.8, 37.2 | 0.1% |
| 3 | 30.1, 40.6 | 0.07% | 28.9, 37.1 | 0.07% |
