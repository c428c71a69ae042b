# One rule for the mark

## The problem

Three special cases each lost money in an independent test. There was [no guard without positions](bugs/money/slip-in-a-market-with-no-positions.md),
[no median between two far prices](bugs/money/mark-stands-still-in-a-slide.md), and [a median of only the fresh prices](bugs/money/two-of-five-oracles-set-the-mark.md).
The options below were compared by their counterexamples. None was timed.

## From the oracles to one price

Most of all oracles say at least one price, and most say at most another. While most are sound, both lie among the sound ones.

| option | why not |
|---|---|
| The nearer of the middle two fresh prices | It follows a slide, but 200, 200 and 100 of five still give 200 |
| The mean of those two bounds | Until the third of three has spoken, a wrong one moves the mark by half its error |
| **The mark, brought within those bounds** | Chosen |

[Several oracles](several-oracles.md) had rejected the nearer price, since a wrong oracle could then hold the mark still while trading
went on. So a mark that does not move counts as fresh only if both bounds are near the middle of the fresh prices. Asking only that the
middle be near the mark would let two stuck oracles of five reopen a stale market at its old mark.

With half or more at fault nothing is promised. If one of three is silent, a second that creeps towards the truth keeps the market
open at its own price.

## A market with no positions

| option | why not |
|---|---|
| Guard it if orders or stops wait | A maker that is between two quotes when a slip of 9% begins loses in the same way |
| Take only its first price at once | A new symbol's first price is the likeliest to be wrong |
| **Always guard it** | Chosen. A market that is listed far from its price takes 1 s to get there |
