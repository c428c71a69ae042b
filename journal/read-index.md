# How a read sees every confirmed write

## The problem

A connection that was already open at another gateway could read an account from before a confirmed write. One bot behind a load balancer was
enough. With readers added to the simulator, 35 of 42 seeds of release 0.5.0's code gave a stale read, most of them in the first second.

## The options

| option | cost | verdict |
|---|---|---|
| Date each read by the venue's clock, and wait for a later anchor | An idle venue writes an anchor every 100 ms. Hyperliquid's reads went from 8–16 ms to 97–196. It also trusts clocks | [Built for 0.5.0, and taken out](bugs/gateway/another-connection-read-the-past.md) |
| Leases | No round trip, but a wrong clock gives a wrong answer | Not built: the fault model allows wrong clocks |
| Raft's read index, at the leader | A trip to the leader, its round to a quorum, and a trip back. Every primary counts votes here, so the leader's own commit would not do: it would have to name its newest proposal | Not built |
| **Any primary asks the others for their votes** | One round trip to the nearest quorum, and on a busy venue the commit of what those have voted for | Chosen |

The chosen test is the one that elects a leader, `elects_warm`, run on fresh ballots with the committed anchor in the candidate's place. So strikes, witnesses and
disks that came back old need no rules of their own. `ordering/src/read_index.rs` has the argument. The ballots travel in two small messages. Vertices would have
needed no new message, but an idle primary writes one only every 24 ms, and the leader stores them.

## Who waits for what

- **The executor holds the query.** A gateway that first asked for a confirmation would pay its round trip to the executor twice. It does that only where the query then goes
  elsewhere or must wait for a seal.
- **Fills and ledgers need no seal at an executor**, since money moves only at a seal. I first let a follower answer them from its sealed blocks too. That was wrong: the
  open block may have revoked the asker, who then read on after the outcome of its revocation. A follower is now asked only once it has that block, which costs up to one block's time. The history of orders must show a cancel that was answered before its seal, so it waits
  for that. Answers now say whether their node had begun the next block. Before, every view was assumed to have, and a page that followed one waited for an idle block.
- **Followers** have only sealed blocks, so a read there waits for the next seal. A holder's first 16 waiting reads go to the executor, and only the rest to the follower.
- **A look-up** is confirmed only if it finds no outcome.
- **Hyperliquid's requests** take one confirmation before their queries. Marking the shared connection instead would have made each request delay the others' queries, and
  a modify's read with them.
- **Before `finalize`** reads are as in 0.5.0, since a gateway cannot know which release an executor runs. The dating by clock stays for that time alone.

## What the simulator found

- **A quorum that meets only at a hub.** The spokes learn of commits, so their gateways saw nothing wrong, but no spoke can confirm. Gateways now ask the other
  executors, and dial those that they have no link to. That still failed in 7 of 8 seeds, since the next executor in line was often cut off from everyone and said nothing.
  One that lacks a published block is now passed over, and 12 of 12 pass.
- **"Committed" as a last resort.** When no confirmation came, I first gave a look-up's earlier answer, which is still true. The check rightly called it stale, and it is gone.
- Two planted bugs are caught: ballots from before the read in 16 of 18 seeds of their ambush, and any four replicas as a quorum in 9 of 18.

## Figures

The aim was a median at most a fifth above a cancel's, and a flood of reads that does not slow cancels. These are from `benches/reads.rs`, once each, in the optimised
dev build, with no follower. Other work used 18 of the 32 cores, so only the ratios mean much. Each is a median, with the 99th percentile in brackets.

On `continental`:

| | idle | trading | and 9587 reads a second |
|---|---|---|---|
| binary: cancel | 25.93 ms (31.8) | 29.79 ms (58.9) | 24.60 ms (103.9) |
| binary: account | 18.04 ms (20.8) | 20.64 ms (28.2) | 21.24 ms (27.2) |
| binary: open orders | 18.05 ms (21.1) | 20.24 ms (31.1) | 22.25 ms (29.0) |
| JSON: cancel | 26.85 ms (85.6) | 33.16 ms (46.8) | 26.28 ms (37.9) |
| JSON: account | 19.66 ms (22.5) | 21.83 ms (35.8) | 22.46 ms (36.1) |
| JSON: fills | 20.12 ms (23.0) | 24.28 ms (40.8) | 26.03 ms (38.2) |
| JSON: order history | 21.31 ms (25.1) | 43.36 ms (103.0) | 45.23 ms (80.7) |
| Hyperliquid: cancel | 27.52 ms (151.5) | 32.35 ms (49.5) | 27.35 ms (38.4) |
| Hyperliquid: clearinghouseState | 24.68 ms (28.6) | 29.72 ms (50.9) | 32.40 ms (46.7) |
| Hyperliquid: openOrders | 20.97 ms (23.8) | 24.94 ms (31.9) | 27.54 ms (38.1) |
| Hyperliquid: userFills | 24.86 ms (34.1) | 33.13 ms (53.8) | 31.81 ms (51.6) |
| Hyperliquid: historicalOrders | 25.27 ms (41.4) | 28.93 ms (75.7) | 33.35 ms (50.1) |

With no added delay:

| | idle | trading | and 27925 reads a second |
|---|---|---|---|
| binary: cancel | 4.88 ms (12.8) | 7.61 ms (33.1) | 11.83 ms (23.2) |
| binary: account | 1.94 ms (5.7) | 3.10 ms (17.1) | 7.29 ms (22.1) |
| binary: open orders | 2.00 ms (5.6) | 3.01 ms (6.5) | 8.59 ms (17.5) |
| JSON: cancel | 5.62 ms (9.2) | 9.16 ms (25.4) | 14.14 ms (27.1) |
| JSON: account | 2.73 ms (4.5) | 4.33 ms (14.1) | 8.37 ms (17.4) |
| JSON: fills | 3.50 ms (5.5) | 4.93 ms (15.7) | 11.73 ms (24.3) |
| JSON: order history | 3.87 ms (5.8) | 12.10 ms (41.9) | 23.06 ms (59.6) |
| Hyperliquid: cancel | 6.19 ms (9.3) | 9.88 ms (39.8) | 15.77 ms (87.7) |
| Hyperliquid: clearinghouseState | 7.50 ms (10.5) | 11.89 ms (39.2) | 19.97 ms (43.1) |
| Hyperliquid: openOrders | 4.30 ms (6.2) | 6.22 ms (11.2) | 12.09 ms (37.6) |
| Hyperliquid: userFills | 7.61 ms (13.8) | 11.66 ms (25.5) | 19.19 ms (35.8) |
| Hyperliquid: historicalOrders | 7.39 ms (11.1) | 11.49 ms (19.7) | 18.63 ms (49.3) |

- Reads of the present state and of fills meet the aim through the binary and JSON interfaces, and so does Hyperliquid's `openOrders`.
- **The history of orders misses it on a busy venue,** at 1.3 to 1.7 times a cancel, since it waits for a seal. It could skip that if the executor knew that the open block does not name the account.
- **Hyperliquid's `clearinghouseState`, `userFills` and `historicalOrders` are at the limit** with no added delay, at 1.16 to 1.27 times, and within it on `continental` but for 1.22 once. Each makes several queries in a row
  after its one confirmation.
- **The flood** left cancels alone on `continental`. With no added delay they went from 7.6 to 11.8 ms. The flooding client shared the machine and the measuring process, and the other load varied, so that needs a quiet machine to settle.
- An earlier run, while other work used 29 cores, was worse: cancels took 46 to 103 ms, Hyperliquid's `userFills` up to 1.6 times a cancel, and the history of orders up to 2.4 times.
