# Three SDKs that behave alike

## The problem

Front ends and many agents are written in TypeScript, and had only the raw JSON API. A third SDK means a third copy of the rules for fates,
failover, chains and switches. The first two had already drifted: each had its own scripted tests, and a case that one lost was not missed.

## How the TypeScript SDK is built

| choice | what else was considered | why |
|---|---|---|
| A port of the Python SDK, file for file | The Rust client's rules compiled to WebAssembly | Only `Pair` is free of Tokio. The rest would have needed a rewrite as state machines first, and the package a Rust build. Not built |
| Actions and answers are the API's own objects | Classes, as in Python | The types are then all generated, and a test compares them with what a gateway serves. The price is that replies are not validated |
| Decimals stay strings | Parsing each into a decimal object | Nothing can be rounded, and a large read costs one `JSON.parse`. The SDK does one sum, with big.js |
| `submit` returns an object with a `fate` | An object that can be awaited, as in the others | An async function would unwrap it, and so wait for the fate |
| Each wait takes a deadline | Abort signals | A promise cannot be cancelled, and a signal for each message is a listener for each |
| Node signs the certificate, and a browser the host's name | The name everywhere | The certificate ties a login to one gateway |

openapi-typescript nests all schemas in one type, and the compiler then spells whole types out in its messages. The generator's script gives each a name.

## One set of scenarios

| option | verdict |
|---|---|
| One program plays the gateways for all three, and drives each SDK through a pipe | One player and not three. But it runs on the real clock, and a client takes a gateway that is 30 ms late for a failing one. Not built |
| **Scripts as data, and a player in each SDK's tests** | Each player has about 200 to 350 lines, and uses that SDK's test clock. The Rust one translates with `tidewater-json` |
| JSON or TOML for the scripts | A step is then several lines, and TOML has no null |

I expected the scenarios to find mistakes of the port. Of the first 74, the port failed five, the Python SDK seven and the Rust client four, and every failure of the
port was also one of Python's. One was a wrong scenario. Two scenarios written to explain another failure showed [a wrong answer](bugs/clients/failed-cancel-let-the-chain-go.md).
[The rest](bugs/clients/found-by-the-shared-scenarios.md) were small. Where the SDKs must differ on the wire, each keeps tests of its own: the Rust client compares
a fingerprint where the others send one more copy, and only the JSON clients can be told that a symbol is unknown.

The TypeScript SDK also meets faults drawn at random, against a model that runs each key once. 150 seeds found nothing. Of three mistakes that I planted in it, the
tests missed one: forgetting that a copy at the second gateway may run. That is now a scenario.

## Speed

The first run, with the method of [the manual's table](../docs/sdks.md#speed), while other programs used 8.6 cores:

| | Rust | Python | TypeScript |
|---|---|---|---|
| One cancel, ms | 4.1 | 3.5 | 4.2 |
| A mass quote of 2 orders, and of 64, ms | 4.3, 4.3 | 5.9, 7.1 | 6.6, 6.2 |
| A million cancels, one to a message, a second | 134,000 | 25,000 | 58,000 |
| The same, 200 to a message | 1,309,000 | 230,000 | 340,000 |
| A book of 1 level, and of 1,000, ms | 1.2, 1.2 | 1.6, 2.3 | 1.4, 2.2 |
| 20,000 open orders, ms | 77 | 149 | 127 |
| A feed of 20,000 orders, ms | 5 | 170 | 85 |

The feed has the widest ratio, but a bare WebSocket has [about the same time](speed-of-the-interfaces.md), so that is the cost of JSON. The widest gap that the SDK
itself makes is in single cancels, where its one thread was 95% busy. These are µs of CPU time for a cancel, against a stand-in gateway in the same process. Each
version had five runs of 300,000, in turn, on a machine with a load of 70 to 85. Each row adds to the one before.

| version | median | range |
|---|---|---|
| The port | 20.1 | 17.6 to 23.8 |
| A key that is in its usual spelling is not spelt again | 20.1 | 17.7 to 21.3 |
| No set or list is made for a cancel that finds nothing | 17.7 | 16.2 to 17.9 |
| A queue and not a set of the copies that await review | 16.5 | 16.0 to 17.5 |
| No promise for a message of `executeAll` that need not wait | 15.1 | 12.8 to 15.3 |

The first change had 14% of a profile, and gained about a fifth in three earlier runs, but nothing in these. The queue gains about 1 µs for a second way of removing a copy,
and is left out ([the patch](queue-of-unanswered.patch)). Without it, five more runs gave 15.3 (13.8 to 15.4) against the port's 19.6 (16.6 to 22.0).

On the venue a second run, which is the manual's, then gave 85,000 and 513,000 cancels a second. The machine was quieter too, so only part of that gain is the code's.

Writing and parsing the JSON alone takes 2.7 µs. Of the rest the largest part is the garbage collector: 4,096 messages in flight outlive its young generation.
A larger one gained under a tenth. The next step would be one flat record for a message, in place of its six objects.
