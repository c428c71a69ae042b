# Named operator keys

## The problem

One key did all of the operator's work. Whoever was on call to halt a market could also credit any amount, and the log could not say
which person had. [The rules](../docs/customers.md#named-keys) are in the manual. The options below were compared by their
counterexamples, most of which are tests in the engine's `operators.rs`.

## Who is an operator

Gateways and the nodes' guard must tell an operator from a trader, and they have no state.

| option | verdict |
|---|---|
| Keys whose holder is the operator, as [oracles](several-oracles.md) are the first oracle's | A query's holder is the gateway's word, so a stolen public gateway could read as one. A key that an operator had already minted would lose the public gateways |
| More keys for sender 0 | They would share one space of message keys, and no record could name the signer |
| **A reserved range of numbers, outside the table of senders** | Chosen. The reader already lives so. Every check of privilege goes by the number alone, and such a key can own no account |

## The second key

| option | verdict |
|---|---|
| `Propose` and `Approve(id)`, with the payment run from stored state | Every reader of blocks, ours and the operator's own, would miss those deposits until it learnt the new action |
| Two signatures on one message | Messages are not signed one by one, and both people would have to act within a key's 10 s |
| **The second key sends the same operation** | Chosen. A block shows a plain deposit by the key that completed it, and that key has sent all that it approves |

The first key's outcome is a rejection, although it leaves a proposal behind. A new effect would tell an older program that the money had
moved. A proposal's id is the hash of its content, so its author cannot change it between a listing and an approval.

A limit on each payment is passed by splitting it. So the limit is on the sum over any 24 hours, of payments in either direction.

Through the Python SDK, an approval took a median of 21 ms with 2 keys and 17 ms with 1,000, over 20 each. That was `up` in the dev
profile, on a busy machine.

## What counts as a payment

An action counts if it can take money from somebody who has agreed to no such price.

| action | verdict |
|---|---|
| A delisting's price, a cover, a rise in a market's fees, its leverage | These count |
| A wider band | An order still trades only within its own limit, and a liquidation within its share of equity |
| Stricter tiers | They raise no maintenance margin until a position grows |
| A listing's first price | Nobody has a position yet, and the market has no cover |
| A holder's fees | It pays the lower of those and the market's, and no rebate is more than its taker pays. So only the venue's income can fall |
| A halt, a freeze, a restriction, a least size, weights and capacity | They keep a customer from trading, which may cost it money. But no amount is known beforehand, and they are needed in a hurry |

## Left

- The operator's own key has no limit, since it could add two keys and approve with them. It should be kept offline, but
  `set-clock`, `replace-key` and a cancel-all on a customer's account still need it.
- A key holds 100 proposals, so a larger `enrol` over its limit takes turns between two keys.
