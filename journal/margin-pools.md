# Isolated margin, leverage and tiers

freqtrade sets a position's leverage before every entry, and gave up when that was refused. Answering "ok" would have been worse: in isolated mode it takes its
stake for all that it can lose. And with no tiers, 10 million of margin could bid for 189 million. `docs/risk.md` has the rules. This is why they are so.

## Where an isolated position lives

| option | verdict |
|---|---|
| A real account of its own, to which orders are redirected | The rules for deficits would need no change. But grants, sweeps, fences, stops, feeds, the index and Hyperliquid's API all go by account, and each would have to join a family of them. Not built |
| A part of the account's balance: a *pool* | Chosen. Only `accounts` and `risk` know of pools. An account's `Balance` records still add up, so nothing that reads the past changed |

The reference model uses hidden accounts instead, so that the two share as little as can be.

A position's row was full. Its liquidation price had 16 bytes and needs 8, which made room for its tier and a copy of its account's choice.

The rule that carries [deficits](deficits.md) now holds for each pool: at the settled values, none is negative. These follow from it, or from "only its own margin":

| rule | or else |
|---|---|
| Margin moves at each fill, and orders hold cross margin | Every post-only order and cancel would move money, at a commit |
| A position below maintenance margin cannot grow | Its resting bids would pay its losses from the cross pool |
| A closing fill gives back a share of equity, and not of margin | The rounding of a position's cost could leave its last lots one unit negative |
| A closing order allows one unit a lot for the rounding of fees | An early fill gives back most of any smaller allowance |
| A closing order that cannot rest has its limit moved in | ccxt closes with 5% of slippage, which is all of the margin at a leverage of 20. It would always be rejected |
| A pledge by an isolated winner goes back to the cross pool | An isolated pool could be a debtor, and the next position's margin would pay for the last one |

The first draft recorded no move of margin, since no balance changes. Then neither a client nor the checker could tell which pool had paid a penalty. So each change has a record.

## Tiers

Each side of a market keeps its holders in a heap by liquidation price, which works because maintenance margin is the same for every lot.

| option | verdict |
|---|---|
| By value | A price would move positions between tiers, and nothing may scan positions |
| Marginal rates, as at Hyperliquid | Every position would have a slope of its own, so no heap could order them |
| By lots, with one rate for the whole position | Chosen. Each tier gets a heap. The step at a bound is safe, since an order is margined at the tier that it could reach |

A new table changes a position's maintenance margin only when it next grows. That needs no scan and no notice, and liquidates nobody. The cost is that an operator cannot
squeeze one large position. A cut in `max_leverage` does that for all.

A chosen leverage is left out of the test of a safe fill. Otherwise a cautious choice would make a losing position harder to close.

## Reduce-only markets

New orders must close. Resting ones may still open lots, but their taker closes, so open interest cannot grow. Treating them as reduce-only too would show depth that is not there,
and take the liquidity from those who want out. The rejection is the old `WouldNotReduce`, since it reaches clients that have used nothing new.

## Fees and supervisors

A holder's rates can only lower a market's, so every check of margin may go on using the market's. A rebate is cut to what its taker pays, or else two holders could mint money.

A supervisor was at first a grant with a limit of 0, which could also send a cancel-all. A test from outside found two holes. Its cancel of a bare key said that a resting order
would never run, and a stop for the whole position passed that limit. Now it covers no market, cancel-many reaches its accounts, and a bare key is `Ambiguous`, as for the operator.

## What was measured

Instructions in the engine's benchmark `burst`, whose accounts use none of this, by callgrind in the dev profile:

| | before, millions | first version | with the rare cases out of line |
|---|---|---|---|
| Commits: post-only orders and cancels | 12,537 | +0.3% | +0.2% |
| Booking fills | 152 | +24% | +11% |

The last column also has stops and holders' fees. No quiet machine was at hand to time it. With a load of 46 on 32 cores, the benchmarks `crash` and `isolated` gave, in three runs:

| 40,000 accounts on each side | cross | isolated |
|---|---|---|
| A choice of leverage | | 0.8 to 1.6 µs |
| An opening fill | 3.1 to 5.5 µs | 5.4 to 9.3 µs |
| A fill in a crash | 2.4 to 3.7 µs | 4.0 to 6.8 µs |
| Blocks until all are closed | 27 | 27 |

The search for money found nothing in 100,000 seeds that use all of this but supervisors. Two of its rules had to learn something first. A fill that brings its own margin
adds nothing to a deficit, and a rebate from the outsider's own fee is no theft.

The reference model found one bug here: once a table had been eased, a maker's fill was judged by the eased tier, and its order removed.

## What is left

1. An account that has ever chosen a leverage, or reached a tier, takes the long path for its post-only orders in every market. A maker would want the short one.
2. A choice runs at a seal, so a post-only order that is sent without awaiting it rests first, and a change of mode is then rejected.
3. Liquidation offers a tiered position whole. It could stop at a lower tier.
4. `affordable_limit` here and `allowed_limit` for stops both search for a limit, and could be one.

## Closing an isolated position

- It pays for its own funding and closing fills. A closing fill returns the closed lots' part of its equity to cross
  margin, as far as that leaves its tier's initial margin.
- A closing order that cannot rest trades only down to the price that its margin pays for.
- `tidewater account` adds its equity to both of the account's margins.
