# Rules that leave colluding accounts nothing to win

This is the design of release 0.2.0. Its cover, its checks of makers and its funding still stand. Its rules for deficits were
[replaced](deficits.md), and so was its [guard on prices](price-guard.md).

## The problem

The first rules paid any deficit from the whole fund, checked a resting order only against maintenance margin, spread
a deficit over all of an account's markets, and believed every price. Each had a case in which a few accounts left
with more than they brought.

So `tests/engine/collusion.rs` searches for more. Four accounts make 40 random moves in markets that only they hold,
beside an honest account in a market that never moves. On the first rules (0c6eb0f), of 1,000 seeds:

| finding | seeds | first |
|---|---|---|
| The gang gains from the fund, or by leaving a debt | 248 | 2 |
| Leverage past the limit | 149 | 0 |
| A bankrupt account stays open: behind its own orders; behind a halt; otherwise | 22; 17; 59 | 10; 233; 10 |
| One wrong price closes a sound position | 57 | 5 |
| A jump elsewhere costs the honest account | 40 | 57 |
| Negative equity at the end | 25 | 10 |

On the rules below 20,000 seeds find nothing. My first version always had a fund of a million, which paid every deficit,
so it never reached deleveraging's fault. Half of the seeds now have no fund.

## What other venues do, and what was chosen

| question | elsewhere | here, and why |
|---|---|---|
| Split orders | Hyperliquid checks the maker again at each match | The same, against initial margin. Counting resting orders' losses as they are placed would depend on the mark order by order, and margin would no longer be a sum per position |
| Who may draw on the fund | dYdX gives each isolated market a fund of its own | One fund, with a cover for each market that its own fees and penalties earn. All of a market's holders are flat together, so whatever more the fund pays there, some group can win |
| Slippage in a liquidation | dYdX lets the order go 1.5 maintenance rates from the oracle | A lot loses only its share of equity, since the bid may be a friend's. The price is more deleveraging |
| Open interest | dYdX raises initial margin between two caps; Hyperliquid's deployers set a cap | A cap, checked on takers only. A rising margin would make every cached margin stale at each fill |
| A wrong price | Hyperliquid's mark is a median of several inputs | There is one oracle, so the second opinion is its next price. Until then initial margin covers the distance, or else the pause would be the time to open a doomed position |
| Funding | Hyperliquid samples impact prices | The price at the impact size's far end, not its mean, on which one lot still has a say |

A deficit is shared by each market's move since its holders were last all solvent. Sharing it by open loss was simpler,
but an account can buy far above the mark from a friend, and so put an old loss in a market that never moved. My first
choice, at cdbe08f, was the move of the last one to two minutes. Seeds 11,566 and 14,110 beat it: a move that the account had
survived drew a share, from a winner who had already withdrawn that profit.

Funding used to change one number in each market, which made it free but whole per lot and invisible. Each position now
pays with a record of its own, 1,024 in a block, and one bit says whether it has.

## What it costs

Instructions in the engine's blocks, by callgrind on `cargo bench -p tidewater-engine`, against the commit before cdbe08f:

| scenario | before | after |
|---|---|---|
| `calm` | 4,164 million | 4,314 million, 3.6% more |
| `takes` | 1,683 million | 1,752 million, 4.1% more. It was 15% more until fills and their changes of balance were encoded by hand, and small fees divided in one word |

## A market that jumps while it is halted

The search at first never let a market jump while it was halted. With that, and a second market that jumps, 4 of 10,000
seeds found a gain and 2 left negative equity. The winner's profit in the halted market was not yet cut by
deleveraging, and it lost that profit to a friend in the other. Holding the profit back as initial margin stops new
orders and withdrawals, but not losses on positions that are already open.

| option | why not |
|---|---|
| Deleverage during the halt | The contract forbids it for 2 s after, and a halt is often for a wrong price |
| Freeze the mark, or leave the profit out of equity | A hedged account would be deleveraged in its other market while it is solvent, at the cost of that market's winners |

Neither was built. The rule that was leaves the profit out of everything but the decision to liquidate (`doubt.rs`), so the
loss can be neither realised nor withdrawn until the halted market is settled. 20,000 seeds then found nothing. With three times
the halts, 3 of 40,000 still did: a fall from a profit that had never been real took the blame for a deficit. Such a position
is now blamed last, and 80,000 of those seeds find nothing. The rule has a price:
while a hedged account leans on such profit, its other markets hold back their recent move as initial margin.

## One owner on both sides

Once an owner could open accounts by itself, it could be long in one and short in another, both at full leverage. At a leverage of 10, a jump
of 20% either way turned 2,040 into 3,015 or more, and the traders with the best entry prices paid. Now the owner's opposite positions are
deleveraged first, before the book and the cover. Drawing on the other accounts' balances would also stop a hedge in a related market, but
accounts would then no longer have margin of their own. Two owners can still do it together, since the venue cannot tell that they are one.

## The exact test of a fill

- **A fill** is *safe* if it leaves the initial margin of the positions alone. A closing fill is also safe if equity is
  not negative and it loses no more than the closed lots' share of equity. At pending prices it must then lose nothing,
  or no more than that share, or leave maintenance margin. A resting order is removed when its fill would be unsafe.
- Closing part of a position releases the same part of its cost, rounded towards zero.
- A withdrawal never takes more than the venue holds. Funding rates are whole billionths, and a block books 1,024 payments.
