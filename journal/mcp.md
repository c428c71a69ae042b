# How an AI agent trades through MCP

A trial made an MCP server from the OpenAPI file. It could place an order, but it had 38 tools and 7 MB of definitions, and the model had to
invent a UUIDv7 that was under 10 s old. `tidewater mcp` has ten tools in 6.8 kB. Its hard part is the promise that a repeated call runs once.

## An order id runs once

A model cannot keep a message's key, and its client repeats a call whenever an answer is lost. So the model names each order, and something
must remember which names have run.

| option | for | against |
|---|---|---|
| Derive the key from the id | No memory | A key holds its time, and lives 10 s. Rounding the time down would also break the rule that keys rise, so a cancel-all would stop later orders |
| A file from id to key, synced before each order | The fastest. It works while the history is down | A server in a container loses its file, and two machines do not share one. The order then runs twice, and nothing says so. It needs a path, a lock and pruning |
| The id is the order's label, and the history is read first | No state | An order from a server that has just died may still be on its way |
| That, and wait 11 s after each start | Simple | Some clients start a server for each call. Two live servers still race |
| **That, and fence off earlier attempts** | No state, no timer, and right for any number of servers and clocks | Two more round trips. No order is placed while the history is behind |

The last was chosen, since a fault may cost time but never a right answer, and a model takes seconds over each step anyway.

The fence was at first a cancel by label, which the engine already had: it stops the sender's orders with that label and smaller keys. An attempt
takes two adjacent keys, the first for the fence and the second for the order. That works as a ballot does in Paxos: the fence is the
promise, and the read that follows finds what an earlier ballot did. The keys must be adjacent. Otherwise two attempts' keys could interleave, and
neither fence would stop the other's order.

That fence also cancelled the order if it rested. The guess was that this erred on the safe side, since the second server would say so. It did not:
[a dead server's fence cancelled a stop-loss](bugs/clients/mcp-fence-cancelled-a-stop.md). And an id was
[forgotten when the grant moved](bugs/clients/mcp-id-ran-again-after-the-grant-moved.md). These ways out were weighed, and only the last was built:

| option | against |
|---|---|
| A cancel by label spares greater keys | Two clients of one key whose clocks differ would miss each other's orders. A live second server would still cancel |
| Claim the id with an order that is sure to be rejected, and let the first claim in the history win | The owner sees a rejected order for each real one, and it costs a take |
| List every labelled order by sender as well as by account | Every program that uses labels pays for a second row |
| **An action that only fences, and names the account. The index lists those by sender** | A new action and a new kind of query, under rules 7 |

With the fence taken out, two tests fail: a late order runs, and racing servers place two. With the second read taken out, racing servers place two.

The file was not built. Its speed was measured by taking the fence and the second read out, which leaves its sync uncounted.

## Times

These are medians of 30 calls in ms, through FastMCP's client, from `tests/mcp/timing.py`. The venue was `up --still --topology continental` in a
development build, on a shared 32-core machine with 0.4% of its time stolen. The three servers ran side by side, once.

| tool | first version | grant and account read together | the same, with no fence or second read |
|---|---|---|---|
| `place`, market | 139 | **120** | 82 |
| `place`, post-only | 115 | **97** | 58 |
| `place`, repeated | 41 | **22** | 22 |
| `close_position` | 139 | **121** | 82 |
| `account`, `orders`, `fills` | 39 to 41 | **21 to 23** | 21 to 23 |
| `cancel` | 22 | **22** | 22 |
| `markets`, `book`, `candles` | 4 to 6 | **4 to 6** | 4 to 6 |

The guess had been that reads were free. But a read of an account is confirmed with other replicas, so it costs a round trip between
regions, as a cancel does. Every tool read the grant first, to learn its account. Now it reads the last known account at the same time, and
again only if the grant has moved. Each read is then one round trip, which is the floor. The fence and the second read cost an order 39 ms.

## What went wrong

- Two servers that raced for one id, and repeated at once when they were stopped, did not finish 60 ids in 70 s across regions. On loopback the same
  test had passed. Each fence stopped the other's order, as duelling proposers do. The loser now waits 0.2 to 1 s and then answers with the
  winner's order, and the 60 took 47 s.
- The first design took `--account`. But a cancel by label covers all of a key's accounts, and the history is read by account. Two servers with one key and the
  same id on different accounts would have cancelled each other's orders. Putting the account in the label would leave no room for a UUID. So a key
  must have exactly one grant, and the option went.
- A test expected a retired key to lose its connection. It keeps it, and is told that it has no grant, which is the better answer.

## Smaller choices

- The loss limit is checked for each order, and not once at the start, since an owner can take it away. Cancels skip the check, and so wait for no read.
- `type` is required. If a missing price meant a market order, a model that forgot the price would trade at any.
- A trigger is an object of its own. A field called `stop_price` reads as if it attached a stop-loss to the order.
- There is no amendment. A model can cancel and place, and a chain of orders under one label would blur what an id names.
- There is no cancel on disconnect, since clients start and stop servers at will, and an agent's orders should outlast that.
- Every refusal is a result and not a protocol error, since clients hide those from the model.

No model has driven it yet. The tests are scripts, so the wording of the descriptions and of `next` is untried.
