# Start positions and funding, worked back from the present

## Problem

NautilusTrader showed a position of 0 while the venue held 0.02 BTC, and traded on. Its types demand a fill's
`startPosition` and a position's `cumFunding`, and it tells its own fills by `cloid`. No block records the first two. It
also hashes `startPosition` into a fill's id, so a constant would merge fills, and the socket and the history must agree.

## Options

Only the chosen ones were built, and nothing was timed.

| for `startPosition` | why not |
|---|---|
| Record it with each fill | 0.3.0's SDKs fail on a new record, and old blocks would still lack it |
| The index keeps each position as it files | A read for each account and market on the path that must keep up with the venue. 0.3.0's index would have to be made again, and a node that has discarded blocks cannot do that, nor know where it starts |

**Chosen: the position now, less the fills since.** It needs nothing from before the fill, so it survives discarded
blocks. The cost is the fills since: nothing for recent ones, and a page for each 1,000 when paging through old history.
Past 256 pages it is null. A socket does this once, and then adds its own fills. If old history matters more one day,
each funding line has the position's size, and could end the walk within the hour.

| for `cumFunding` | why not |
|---|---|
| Three sums in the engine | A position fills its cache line, so it would be a second table on the path of every fill. And the sums would start at 0 at the upgrade, which is false |
| Read the whole ledger at each call | 8,760 lines a year for each market, and clients poll |

**Chosen: sum the ledger once for each link, and then only what is new.** A call costs one more query, or two for a
position that has paid. Positions matter more than their funding, so a call that cannot read the index leaves the field out.

For `cloid`, a look-up of each order by name would read a block for each of 2,000 fills. The index already copies a link's
orders, so `LabelledFills` reads those near each fill, and searches by the key's time for the rest.

## Found by reading the client's types

The first list had four fields. NautilusTrader's source showed four more of the kind, which no run had reached:

- It takes a public trade's `hash` for its id, and ours was a constant. It is now the trade's cursor.
- A liquidation's fill had a null `oid` and a null `markPx`, so it would have been dropped. The mark of that moment is in
  no block, and the client only logs it, so the fill's price stands in.
- Another key's market order had a null `limitPx`, which spoils the whole message that it is in.

`cloid` stays null on an order that has none, though @nktkas's types would have it absent: programs index it.
