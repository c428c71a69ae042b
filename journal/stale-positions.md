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
| **Hold back what the stale position could lose. An account with less may only close, near the mark** | Chosen |

Withdrawals stay barred outright, as the manual had it. Putting the value into the market's initial margin would have needed no new check,
but a closing order may bypass that margin, and lose all of its lots' initial margin.

## A bound that no rule removes

**Closing may lose half the maintenance margin**, as a liquidation's penalty would. So an account can hand a friend a quarter of the initial
margin of the positions that it held before, once, if the book is empty that far. An honest stop must cross a spread, and the venue gets the same
messages whether the bid is a stranger's or a friend's. So whatever one may lose, the other may too. The only choice is the size.

| option | why not |
|---|---|
| Lose nothing against the mark | No stop fills, and liquidation may then lose twice as much to the same bid |
| Hold the bidder's gain back until the stale market opens | An honest maker cannot know whom it trades with, and would pay for a market that it is not in |

## A bound that is a choice

**A short is covered up to ten times its mark.** Its loss has no bound, and an account that may open any position can lose all that is not held
back. So to cover every price, one stale lot would have to take its holder out of all markets, and the books would empty when one source fails. A
rise beyond that is a [jump beyond margin](deficits.md#what-is-left), like any other.

`money::stale` has a test of each bound that is expected to fail. By the first, a loser that closes 300 lots costs the winner 750. By the second,
a short whose deposit would have paid for a rise to twenty times its mark first loses 22,500 to a friend.
