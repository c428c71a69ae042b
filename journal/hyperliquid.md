# Serving Hyperliquid's clients: keys, idempotency and privacy

## Problem

No client that anybody else wrote could connect. Hyperliquid's SDK and ccxt can be pointed at any URL, but reading
their source showed four things that don't fit this venue:

- A signature names no venue. What is signed here is valid there, and what is signed there is valid here.
- Queries about accounts are unsigned.
- The nonce is the bare millisecond, and a call that is repeated signs a new one.
- An order's id is a number, which ccxt passes through a float.

The options below were weighed, and only the chosen ones built (10578e1).

## Keys and privacy

| option | why not |
|---|---|
| The address is a sender's public key | Whoever sees a wallet's request to another venue can send it here. A stranger makes us recover a signature before we know whose it is |
| An owner opts in to public reads | It gives up privacy, and does nothing about replays |
| An Ed25519 key derived from a token and the address | The URL alone could trade, and ccxt prints URLs in its errors |
| Each approved agent is a minted key | Only a holder can mint, so the wallet would have to be the owner. Agents could not cancel each other's orders, as these clients expect |

**Chosen: a minted key that is the hash of a token**, which holds the account, the wallet's address and 128 random bits.
Grants, limits, revocation and shares work as for any agent. The token ties a signature to one account at one venue,
and names the holder before any signature is checked. We can't stop a signature from being valid elsewhere, so
`tidewater link` always makes a new wallet, which owns nothing there. That is why ccxt's mainnet form is accepted.

Approved agents are replicated state of that one sender. A gateway trusts its copy for 1 s, and an approval is
answered 1 s late, so the agent that it replaces has stopped by then. The price is a query before the first request
of an agent that has been quiet. The wallet itself never waits for one.

## Idempotency

An order's key is its nonce and one of 4,096 slots, chosen by the hash of what was signed and by whom. The signature's own bytes
stay out, since anybody can turn one valid signature into another. The id is those 52 bits, so a cancel needs no look-up and no
gateway remembers anything. Requests of one millisecond can meet in a slot; the loser tries three more, in a fixed order.

That covers a resent request, not a repeated call. A check of the open orders at the gateway would miss a first call that
is still in flight elsewhere, so the engine rejects a link's order whose label is open, or has traded within 60 s of being
placed. For ever would break the SDK's examples, which reuse one `cloid`.

## Cost

`cargo bench --bench clients`, in the test profile on a crowded 32-core machine, so only CPU time means anything: the gateway
used 211 µs a cancel, and 86 µs for one over the JSON API's HTTP. In a profile, recovering the signature was about a third
and the kernel a quarter. A request with many items has one signature.

A bad signature costs two recoveries. Connections that have not shown a good one queue by holder and address, and a failure keeps
its turn for a while. That leaves a flood with a stolen URL 500 checks a second, and delays only that holder's new connections.
Unknown tokens queue by address, 256 at a time, so they can delay the first request of a link that shares their address.

## What was wrong at first

- `orderStatus` called an order open just after its cancel was answered, since the history has only sealed blocks. It now
  waits for the block of the link's last outcome.
- `approveBuilderFee`, which is answered unchecked, let its connection skip the queue.
- A cancel of a mistaken id was answered with `success`, since the engine took it for an order on its way.

## Corner cases

- A modify gives a new `oid`. It ends its old order at once, even if the new one is rejected. Until the new one runs, at a
  seal, it is shown as open. Another holder's shows only once it has run.
- A trigger order that has fired and rests keeps its type among the open orders, if it fired under rules 5. Its status and history say `triggered`.
- A modify by `cloid` that loses a race with another changes nothing.
- An approved agent replaces that of the same name, and the address 0 removes it.
- A coin's name that an earlier market has gains the market's number. Names and units never change at a link's URL.
- In the venue's other interfaces, a link's order shows a deadline 50 to 100 days off, which tells equal orders of two
  requests apart. One that misses its `expiresAfter` is `Late` there.
- `userFills` has the newest 2,000 fills. `userFillsByTime` has the first 2,000, and all others of the last one's time.
- An answer that could lack rows of discarded history gets 410, the snapshot of `userFills` says `incomplete`, and a
  day's figures are null. A link's orders outlast their blocks, unless the index is made again.
- `l2Book` and `bbo` send the newest book when it changes: each at most every 10 ms, and a gateway's 2,000 times a second.

| field | here |
|---|---|
| `tid`, `hash` | Each names one trade in every answer and channel. A `tid` rises within a block only |
| `users` | Two addresses of 0, since traders are private |
| `startPosition`, `dir` | Null, and `Buy` or `Sell`, if over 256,000 of the account's fills follow, or blocks since were lost |
| A fill's `cloid` | For a link's order, unless the block that placed it was lost |
| A liquidation's fill | The penalty is in its `fee`. Its `markPx` is 0 if no block has it, and its `oid` names no order |
| `cumFunding` | Summed from the ledger. It says `incomplete` if blocks were lost, or it would take over 256,000 rows. It is absent while the index cannot be read |
| `liquidationPx` | Holds while the account's other marks stand still |
| `marginTables` | Tiers go by size, so their bounds follow the mark. A tier's rate has no deduction |
| `oraclePx`, `impactPxs` | The mark; the best bid and ask |
| `limitPx` | 0 for another key's market order |
