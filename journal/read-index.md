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
- **Fills and ledgers need only the sealed blocks**, since money moves only at a seal. The history of orders must show a cancel that was answered before its seal, so it waits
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
