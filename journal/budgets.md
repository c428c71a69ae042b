# Budgets on grants

## The problem

In a trial, an agent whose limits on an order and on a position were both 1,000 held 132,306 over 147 markets. It lost 25,875 in 20 s
by buying and selling in a loop, and changed its owner's isolated 2x to cross 20x. Revoking it removed its stop and left the position
open. [The rules](../docs/budgets.md) are part of rules 6.

## What is counted

| question | chosen | not chosen |
|---|---|---|
| Whose loss? | The account's equity | The agent's fills. Positions are the account's: in the trial one agent sold another's position and was booked the loss |
| From when? | The highest equity of the last 24 hours, kept as one high an hour | From a day's start, which allows twice the limit around midnight, and lets profit buy room |
| Does a new grant reset it? | No, only a lift does | A program that renews its grant each hour would have no limit |
| Are positions closed as liquidations? | As trades with no order, which pay the taker's fee | With no fee, `close` would be a free market order. A new `FillKind` would stop 0.5.0's clients, since that enum cannot grow |
| Which lots are closed? | At most those held at the breach | Until flat: a retry an hour later would close what the owner had opened since |

## Where a loss is stopped

A check after each block is not enough. One block can hold hundreds of an agent's takes, and one order at the edge of the band can
give a tenth of its value to an accomplice. So the limit also acts as a match is planned, on taker and maker alike.

| option | why not, or why |
|---|---|
| Reject an order whose limit price could pass the budget | ccxt sends market orders 5% through the mark, so honest ones would fail long before the limit |
| Stop just short of the limit | The loop then ends in rejections with no breach. The owner hears nothing, and it starts again the next day |
| **Cut the fill at the lot that reaches the limit** | The breach is real, and the overshoot is one lot |

Closing orders cannot simply be exempt, since an agent could open at the mark and close at the band's edge. Past the limit they are
held to the grant's slippage.

**Wrong guess: that this was enough.** A review showed that with a loss limit alone, an agent could buy twenty times the account's
equity and sell it back 1% off, which gives away a fifth of the account with no move in price. So a loss limit now brings a total
value with it. The same review found that a liquidation can come before the breach, which the stated bound had left out.

## How a held position is watched

The figures are for 45,000 limits and blocks of 24 ms. Only the last two designs were built, and this table's costs are estimates.

| design | delay of a breach | cost |
|---|---|---|
| Read every account at every price | None | About 10 ms at each price, in one seal |
| Prices in heaps, as liquidation has | None | A limit follows the highest equity, so it needs a price above as well as below. A maker's 30 narrow bands would be passed at nearly every tick |
| 1,024 accounts a block in turn | 44 blocks, and 440 at ten times the size | About 0.2 ms a block. It landed first |
| **That, and one queue by the marks' drift** | None, unless over 1,024 are at risk in a block | One number for each limit, and one tree |

The *drift* is the sum of each seal's largest relative move in any market. An account with 5% of its positions' value left to lose
cannot breach before the drift has grown by 4.8%, whatever it holds. That is cautious, since moves that cancel still add up, but it needs
no index by market. The turns remain, to see new highs and funding. So a high that lasts less than a round can be missed.

## What it costs

`scripts/time-executor.py --profile quick --rules 6 --against-row sustained budgets` plays the same traffic with and without budgets
on 45,000 grants, taking turns on one core. The figure is the ratio of the executor thread's CPU time, on a shared and busy machine.
1.3% of the messages are takes.

| state | runs of 6 s |
|---|---|
| As first written, with the drift | 1.18, 1.17, 1.13 |
| A fill finds its limits in a table by account, loaded ahead, in place of a hash table and a tree | 1.12, 1.13, 1.13 |
| Traded accounts in a vector, rows hashed with no allocation, and positions loaded ahead (measured together) | 1.04, 1.09, 1.12 |

Over the row's full 14 s the last state gave 1.13, 1.12, 1.10, 1.10 and 1.04. **The aim was 1.10, and that is the median, so it is
met with no room.** An order that only rests adds its value to one bound for its account, and the profile shows no cost for that. The
rest is at fills and checks, and most of it reads the positions of accounts that have traded. Keeping equity up to date through a
block's fills would save that, and was not tried.

An order whose account is near its total value cannot use the bound. It nets the account and reads all its positions, and no step is
charged for that, since whether the bound holds differs between replicas.

## How it is tested

- The reference model keeps every hour's best profit, checks every account in every block, and tracks transfers from the ledger's causes.
- The search for money has agents trade the gang's accounts, with accomplices waiting for the closings. It judges each opening fill
  against a loss that it works out from balances and marks.
- The simulator's first storms with budgets had only about three breaches in 300 seeds, since a storm is mostly spent reopening. Some mild runs,
  which have faults too, now draw them.
- Three faults were planted together: no cut of fills, no queue by drift, and no total value beside a loss limit. Eleven tests failed,
  among them the reference model and 604 of the search's 2,000 seeds.
