# An independent review

A read of the code by a model that had written none of it: ordering, workers and the log against the fault
model; one cancel and one order from socket to outcome; what the code assumes of the kernel and of its
libraries; and its design. The checker, the simulator, the load generator and the inside of admission
were not read. Nothing was timed.

It found no way to lose an acknowledged message, fork the chain, run a key twice, refuse a copy that may
run, or call a key that ran "never ran". That is the result of reading, and proves less than the
simulator does.

## Fixed

| finding | what was done | test |
|---|---|---|
| Anyone could write to any account's feed: a rejected grant or revocation was indexed by the account that it named. The outside audit saw this too | Feeds go by the account that the engine records | `a_stranger_cannot_write_to_an_accounts_feed` |
| An agent's feed repeated blocks when its grant was checked again at a node that lagged | The blocks are read again only to watch for a revocation | `a_grant_checked_at_a_node_that_is_behind_repeats_nothing` |
| An agent beyond an account's first 1,000 was refused its feed | An account's view always has the asker's own grant | `an_agent_sees_its_own_grant_however_many_come_before_it` |
| Any sender could read every holder's weight | Only its own, unless it is the operator | The engine's reference model, and the CLI test |
| Copies past their deadline meet no admission and wait for slow look-ups. One client could fill half a gateway's table with them, and every busy connection would then be refused | At most 1,024 for a holder, and they are not asked about again while the answer is on its way | `keys_past_their_deadline_cannot_fill_the_gateway` |
| The 65th waiting copy of a key was `Invalid`. The Python SDK takes that, for a key that ran, as proof of other content | Every limit on waiting copies gives `Unavailable` | `only_so_many_copies_of_one_key_may_wait` |
| No client could reach an archive follower's keys (found by the outside audit) | A key that is too old at the executor is looked up at the follower | `a_key_that_the_executor_has_forgotten_is_looked_up_at_the_follower` |
| A WebSocket was closed with input unread. TCP then resets, and a client that was still sending lost its goodbye and its cursors | It is read to its end first | `a_client_that_is_still_sending_gets_its_goodbye` |
| The cluster file and certificates were never synced, nor the folders of keys. A power cut soon after `init` or `up` could leave synced data that no node could start on | One module writes them all, and syncs files and folders | None for the power cut |
| After a failed sync Linux keeps the pages and calls them clean, so a restart would read back log records that are not on the disk | The pages are dropped before the node stops | None: it needs a failing device |
| The duplicate filter hashed bytes that clients choose, with no seed | Seeded by the incarnation | None |
| Hiding a fill's other party, and syncing a new data folder, were each written twice. Four dependencies were unused | Written once; removed | |

The tests of the gateway and the WebSocket were seen to fail before their fixes.

Seven more were fixed later. [logins.md](logins.md) has callers that never log in, relayed challenges and
minting without proof, and [feeds-and-queries.md](feeds-and-queries.md) fairness between holders. Both ports
now end with `close_notify`, an oversized WebSocket message gets its goodbye, and latency is a histogram.

## Left as it is

- **The venue's clock never goes back.** If most of the clocks that a leader hears are once far ahead, it
  stands still until real time catches up. Meanwhile no key retires, so memory grows with every message,
  and no dead-man switch, grant or oracle price expires. Three wrong clocks are enough when only four
  replicas have been heard from. Capping each step would also slow the clock after a real outage.
- **Retries of keys that have run use no share**, by design, and cost a look-up each. A client that sends
  them faster than a gateway's 512,000 look-ups a second fills its table as old keys could.
- **The engine keeps a row for each account, sender and market that ever met in an order**, until it
  restarts. An owner with 100,000 minted keys can make that about a gigabyte for each of its accounts.

## Design

No source file was over 400 lines. A search for repeated code found 56 pairs of places. Of the first 40,
most only share a shape, and the rest are test fixtures, lists of fields, and the JSON types that mirror
the wire types so that the two can change apart. A search by name found no unused public function. The
hand-written parts that a library might replace were kept: the engine's hash index never pauses to grow,
the TLS stream serves a loop with no async runtime, and the log runs on a disk that the simulator can crash.
