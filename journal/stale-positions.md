# What a stale market holds back

## The problem

A holder in a stale market may know of a loss that the venue does not. It could not withdraw, but it could
[trade its money away](bugs/money/trades-pass-the-stale-guard.md): 74,000 and 62,000 of 100,000 in two tests. The options were reasoned
through on that case.

| option | why not |
|---|---|
| Reject only isolated fills, and trades between one owner's accounts | A friend does as well as a second account |
| Let trades lose nothing against the mark | No stop could cross a spread, and fees become a friend's rebates |
| Let closing trades lose a little, and opening ones nothing | Opening and closing in turn moves any amount |
| Let the account only close | One lot in one stale market would take a maker out of all 150 |
| **Hold back the stale position's whole value. An account with less may only close, near the mark** | Chosen |

Withdrawals stay barred outright, as the manual had it. Putting the value into the market's initial margin would have needed no new check,
but a closing order may bypass that margin, and lose all of its lots' initial margin.

## Left

- Closing may lose half the maintenance margin, as a liquidation's penalty would. So an account can hand a friend a quarter of the initial
  margin of the positions that it held before, once, if the book is empty that far. With less, honest stops would not fill.
- A short can lose more than its value, if the price more than doubles while the market is stale.
