# Who bears a deficit

An account cannot lose more than it has. When a jump takes more, somebody else is short of that money, and every rule for choosing
them is something that a group of accounts can lean on. [The first design](money-rules.md) answered case by case. This is why the
rules are as they are now. `docs/risk.md` states them, and [the bugs](bugs/money/README.md) have each case with its figures.

## How holes are found

`money::search` lets a gang trade, withdraw and wait through jumps, halts, funding and budgets cut to a few steps. After every block a
watcher judges the records and answers alone. A rule is added to the watcher for each kind of hole, and the old engine must then fail it:

| what the watcher demands | seeds that broke it before the rule |
|---|---|
| Every account can pay for the profit that has been let go, and no forced price is beyond its market's move | 197 of 4,000 |
| Only a bankrupt account is deleveraged, and it gets no more than it lacks | 212 of 4,000 |
| A halt ends as one jump to the same prices would, to the last unit | 1,741 of 4,000 |
| No chosen trade adds to a deficit at the pending prices | 41 of 4,000, and 250 of 2,000 that try |
| Winners' lots close in proportion | 343 of 4,000, with lots given to the lowest accounts |

A reference model with no budgets or indexes must also make the same records. Most kinds of hole were first shown by a test
written from outside. So a clean search shows little about the next kind.

## The rules, and what each replaced

**Settled values.** One invariant carries the rest: with every market at its settled value, no account is negative. A deficit is then never
more than an account's losses since those values, so it can always be made up between them and the marks, in any order and under any budget.
Blame by open loss let an account put an old loss in a calm market. Blame by recent marks [charged a market that had come back](bugs/money/rebound-blames-the-wrong-market.md).

**Doubt.** Until a market is settled, its winners' profit is held back and nobody may join them. Otherwise a winner spends that profit, or
[hands its place to an outsider](bugs/money/doubt-stops-at-the-fourth-market.md). Doubt only holds money back. Treating it as a loss
[let a sound account keep 116,200](bugs/money/doubt-taken-for-a-deficit.md) for a deficit of 1,200.

**Frozen markets.** A market in which nobody can trade is not settled at all. Three designs settled it as it moved, and in each
[the path of prices](bugs/money/path-of-prices-in-a-halt.md) decided who paid. Deleveraging in the halt was set aside, since a halt is often for a wrong price.

**Pledges.** A hedger whose gain is frozen cannot pay its open loss. Either the open market waits, or its winners do, or the hedger is spared.

| option | what happened |
|---|---|
| The open market waits | [Two accounts worth 53](bugs/money/small-account-freezes-open-markets.md) stopped its opening trades for a whole halt |
| The hedger keeps its position | Every later price changed the debt, and a winner [lost 115,700 of its deposit](bugs/money/rebound-repays-another-market.md) |
| It is deleveraged, and keeps the money | A sound account kept 58,700 of the fund's |
| It is deleveraged, and owes the money | Chosen. A pledge is only ever a claim, so no later price moves it |

**Rings of pledges** are paid round, many laps at once. Setting them off [repaid an owner ahead of an outsider](bugs/money/ring-repays-the-owner-first.md).

**Cover.** Whoever holds both sides of a market wins what the fund pays there. So a market draws only what its own traders paid in, and at most a
quarter of the fund. With one open fund, 248 of 1,000 gangs gained.

**An owner's accounts first.** Without it, one owner on both sides turned 2,040 into 3,015 on a jump either way. Sharing in proportion would only lessen that, so it stays.

**Pending prices.** Initial margin always held back the way to a pending price, but a closing fill was judged at the mark alone. A hedger
[gave a friend its winning leg](bugs/money/hedger-hands-over-its-winning-leg.md), and the two gained 260,000. Now that fill is judged at the pending prices too.
Taking only the lesser equity, with the usual cap of twice maintenance margin, would stop a lone winner from closing part of its position while a wrong price stands. So a
fill also passes if it leaves maintenance margin there, or loses nothing there.

## Sharing among the winners

Winners used to be closed by best entry price. A pair could trade with itself to go last, which moved an outsider's part from 0 to the whole deficit.
Any ranking has this fault, since friends can move a position to any account, at any entry, in any number of parts, for nothing. Only a share that is
linear in lots is the same however they are split. Every lot has won the same since the settled value, so that is also in proportion to profit.

| option | why not |
|---|---|
| Rank by size, account or leverage | Each is changed by a free trade or a transfer |
| A charge on every winning lot, booked later like funding | Exact, and constant work for a deficit. But it needs an index in each position, whose row is full, a record for every holder for each bankrupt account, and a pledge has no single backer. Not built |
| Close every bankrupt position against every winner | 40,000 against 40,000 is up to 1.6 billion fills. Not built |
| Deal the lots round a circle | Chosen |

The holders' lots lie on a circle by account, in a B-tree with sums, which replaced the heap by entry price. Evenly spaced pieces are closed, and the seal's
draw turns the circle, so each lot has the same chance and nobody can sit in a gap. With few holders a piece is one lot, and shares are exact. A block has about 256 pieces for each market, or one for each bankrupt account.

| case | the outsider's part, of 280,000 | by entry price |
|---|---|---|
| No trade | 140,000 | 0 |
| The pair changes its entry, or its account | 140,000 | Up to all of it |
| The pair splits its position among 8 to 10,000 accounts | Within 1,000 of that | All of it |

Among 20,001 winners, one with half of the lots bore its half within 2%, for 1, 40 and 20,000 bankrupt accounts. A crash of 40,000 accounts
takes as many blocks as before. Most have about 1,600 fills where they had 1,536, and the last full one 3,362, as pieces straddle nearly empty holders.
Every fill now changes the tree, where some left the heap alone. That was not timed.

Two things went wrong on the way. A deal that stopped at the turn's limit fell on the lowest accounts, so one that would not fit deals half as many lots. And
with that limit cut to one fill, halving ended at one lot a block, and 348 of 2,000 seeds ran out of time. A deal may now always reach 256 holders.

**Cost.** More winners are touched by each deficit, each by less. A holder with a poor entry, who used to be last, now bears its share.

## A deficit that comes back

An account with profit in doubt closes only the lots that make up its deficit, rounded up. Two such accounts with opposite hedges and no equity pass that
rounding back and forth. Blocks until all is settled, for a pair with about a million lots in each market:

| rule | no outsider | an outsider with 1 lot in their market | with 1 lot in a third | with 3,000 in a third |
|---|---|---|---|---|
| None | 274 | 274 | 199 | 2 |
| Spent accounts go last in each market, and a closed ring closes at once | 0 | 0 | 174 | 1 |
| The same, and markets with only spent winners go last too | 2 or fewer | 2 or fewer | 2 or fewer | 2 or fewer |

Passing over spent accounts does nothing where there are no others: without the rule for closed rings the first case still took 274 blocks. The third case
stayed slow because a share is rounded up to a millionth, so the large position took the whole deficit every time. At first any account that had been cut counted
as spent. One with a little equity left then kept a ring open and was never dealt to, so an account is spent only while it has less than one lot's loss.

Doubling an account's cuts would bound every ring, but hands the inflated deficit to any outsider that the next member has lost to. It was not built. Closing at once is
safe only because a closed ring has no such outsider, and no cover.

### Rings of any size

Each returning deficit reads all the remembered accounts, so at first only the latest 256 were kept, and a larger ring was never recognised. That needs no 258 markets:
400 accounts that hedge two markets in opposite ways are such a ring. Blocks until all is settled, with about a million lots in each position:

| rule | 400 alone | 2,000 alone | 2,000, and outsiders with 7% of the lots | 10,000, likewise |
|---|---|---|---|---|
| The latest 256 | Over 1,000 | Over 1,000 | 3 | Not run |
| An account that returns after it was forgotten twice gets a place of its own | 78 | Stopped after 40 s | Not run | Not run |
| The same, and a large closed ring is searched once in a block | 3 | 41 | 23 | Stopped after a minute |
| The same, after 8 times | 9 | 78 | 4 | 49 |
| **The same, after 16 times** | 18 | 109 | 3 | 16 |
| The same, after 32 times | 35 | Not run | 3 | Not run |

A lap without the search is cheap, and most crashes end within a few, so the memory grows only where deficits keep returning. Once each account has been forgotten 16 times,
nobody is forgotten any more. A ring through 1,022 markets then ends in 21 blocks.

Recognising the ring was not enough. One member closed against all the others, each of which then searched the ring again to hand the money back: the cube of its size.
So its members now close in order of account for the rest of the block. One may then take more than its deficit from another that has just done so, though they end with
dust. The search's watcher objects to that in a ring of three, so rings of up to 256 keep the stricter rule. The reference model has eight accounts, and knows nothing of larger ones.

### A crowd

That time grew with the square of the ring. It also hung on luck: when bankrupt accounts took their turns before the others, a ring of 256 went from 5 blocks or fewer to 43.
An index of spent holders had been set aside, since every change of equity would have to keep it right. But it need only be right once in a block.

Under rules 5, a block in which over 32 accounts have been cut finds the spent ones once. Those that have won as many lots as they have lost are a ring, even beside outsiders.
It closes against itself at the settled values, its winners in proportion. That is done whole, since half way some members have shed their losses and the others would hand theirs to
outsiders. Other returning deficits are dealt among the winners that were not spent when the block began.

| blocks until all is settled | 400 alone | 2,000 alone | a ring through 1,022 markets | 10,000, and outsiders with 7% of the lots |
|---|---|---|---|---|
| Before | 18 | 109 | 21 | 16 |
| Now | 2 | 3 | 2 | 7 |

A crowd of over 65,536 positions would take one block too long, and is left to the rules above.

## What is left

[Two owners](bugs/money/two-owners-on-opposite-sides.md), [one owner in a halt](bugs/money/halt-moves-an-owners-deficit.md) and
[a hedged winner](bugs/money/hedged-backer-is-sold.md) are limits, with their bounds in `money::limits`. In each, money is missing whatever the rule, and
the venue cannot tell who is hedged elsewhere. Only more margin makes them smaller.

### A saver's deposit, in one seed of 100,000

Seed 88,380 of the plain search finds "a saver's deposit is not all there".
The watcher runs before that check, and passed the same block: every account could pay at the settled values, and the fund was within its bound.

The search overcounted. `check_savings` subtracted unbooked funding from `withdrawable`, which has already been raised to 0. So an account that lacks 1,000 of
margin and is due 50 of funding counts as able to take 50. The engine's `check_free` books the funding first, and would give it nothing.

The seed passes now that funding first fills the shortfall. The withdrawals were then played after every block of it, on release 0.4.0's
engine, with all others taking every unit that they could. The saver, who came last, was always paid.

### Bankrupt while prices are pending

If one leg fell half a second before both crashed, a hedger was bankrupt at the lagging marks alone, and both legs closed there. A friend with the only ask gained 300,000,
and an outsider missed 260,000.

| option | verdict |
|---|---|
| The book must pay the pending price for the winning leg | The outsider misses as much. An honest ask one tick short is passed over, and the leg closes at the mark |
| Close at the pending prices | A price that is wrong for a moment would move money |
| An account waits while any pending price favours one of its positions | Nothing is ever handed over. But one lot in each of many markets then puts off deleveraging for a whole crash, which keeps those markets unsettled and gives the account a free bet on a rebound |
| An account that is solvent at the pending prices waits | Chosen. Nobody loses anything in that case. If the prices were wrong, all ends as if they had never come |

The wait ends by itself: prices that act leave the account solvent, and those that are withdrawn no longer count. Nor does one that is 2 s old: without that, a silent oracle held an open market
unsettled for 30 s in 2 of 21,000 seeds of the search. Its price is that the losing leg's market stays
unsettled for that second, and that waiting accounts use turns of liquidation. One that is bankrupt at the pending prices too
[hands nothing to the book](bugs/money/bankrupt-hedger-hands-over-its-leg.md).

## Rounding, and the worst cases

- **Shares** are exact to a lot while the holders times the bankrupt accounts are at most 256. Beyond that, lots are
  drawn in evenly spaced pieces of at most a 256th of open interest, and every lot has the same chance.
- **Profit in doubt pays for no closing.** An account that has some closes only the lots that make up its deficit, nearer
  the settled value and rounded up to a lot. The others close at the mark once their markets are settled.
- **A deficit that comes back** goes last to accounts that it has emptied. If it can reach no others, the whole position
  closes at the settled value.
- **The venue charges nothing.** If funding has left the settled value between two ticks, a fill there has the one nearer
  the mark. The rest shows as a fee for the winner and a rebate for the loser. A fill
  [pays for a millionth](bugs/money/fills-rounded-up-for-nothing.md) by which it rounds positions up.
- **An owner's other accounts** take their full share of a deficit, lot for lot.
- **If over 262,144 positions are at risk**, every market that has moved stays unsettled until liquidation has caught up.

While a market is frozen:

- Initial margin holds back the distance to the settled value, on both sides. Margins never fall below those at that
  value, and funding is charged on it.
- Liquidation goes by the lesser of two equities: that at the marks, and that with frozen markets at their settled
  values. An account's view adds any net gain in them to its maintenance margin.

A pledge:

- It adds to the account's initial margin, and is no part of a lot's share of equity, nor of the backer's equity.
- The account gives it back from any equity that it comes to have, also a deposit: first to other winners, then to the
  cover, and last to its owner's accounts. Equals share in proportion. Both ledgers show the cause `Insurance`.
- What is left is final once no money can reach the account, from its markets or from those who owe it. Accounts that
  back each other in a ring may keep 0.001.

The figures are at a leverage of 50, with no cover.

| case | bound | example |
|---|---|---|
| Two owners hold opposite sides, or one does with its losing side isolated | They gain the others' share of the deficit | On 40,000, a fall of 30% gives 140,000 if others hold half of the winning side |
| One owner is long in one account, and short a related market in another | It gains the deficit | 280,000 on 40,000 |
| A halt spans the jump, and an owner's accounts hedge each other | Its opposite positions may be spent on pledges, so others bear up to the whole deficit | 39,750, against 14,635 with no halt |
| A winner is hedged in another market | It bears its share of the deficit, though its hedge took that profit. So it can lose all that it has | A deficit of 600 takes a deposit of 420 |
| The same, and its share is a pledge | It may be liquidated meanwhile. The pledge comes back, but not the penalty or the loss on the book | It loses 40 of 420, and none with margin for that leg alone |

An account that is bankrupt, and does not wait for pending prices, is deleveraged at the marks. So winners miss the
pending move on the lots that are closed.

A winner never gives up more than its profit between the settled value and the mark. That is not measured from its entry:
if it only won back a loss, or entered at a price that was still pending, the money is part of its deposit.
