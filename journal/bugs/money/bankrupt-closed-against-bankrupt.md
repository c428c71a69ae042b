# When two markets jumped together, a bankrupt account was closed against another, and the fund or a bystander paid

**Found by** an independent test of the executor, by a model that had not written it.

**How it showed.** Tom was long X against Ann and short Y against Wes. Both fell, and Tom and Wes were bankrupt. Tom's
profit in Y was closed at the mark, which left Wes a debt and no position. The three turned 164,000 into 222,800. If Wes
also held one lot of a market that never moved, an outsider there bought at 59,599.98 with the mark at 100.

**Cause.** The rules for deficits had grown by one patch for each seed that failed, on a search that moved one market at
a time. Nothing said what must always hold. Here a profit counted as real unless a market was halted, and a deficit that
no move explained was spread by value, at any price.

**Fix.** Rules 3 have one rule, in `doubt.rs`: with every market at its *settled value*, no account has negative equity.
A settled value follows the mark only where that stays true. A deficit is then never more than the account's losses since
those values, so it can always be made up at prices between them and the marks. A forced fill charges a loser at most
what it has at those values, so the rule holds after each fill, in any order and under any budget. The first version of
this [moved money that was only in doubt](doubt-taken-for-a-deficit.md).

The tests of `money::search` move five markets at once, through rebounds, halts, stale prices, stops, funding, transfers,
delistings and budgets cut to a few steps. After every block they check, from records and answers alone:

1. No position is closed further from the mark than its own market has moved.
2. Every account can pay for the profit that has been let go, with the funding that it owes taken off.
3. Nobody joins a side that may have to give profit back.
4. The fund and the fees together never fall below what the operator put in.

At the end no account is negative, the gang has no more than it brought, and a saver withdraws everything. Under rules 2,
197 of 4,000 seeds break one of these. Under rules 3 none of 100,000 does (`MONEY_SEEDS=100000`).

| option | why not |
|---|---|
| Move prices along a line, and close each account where it reaches zero | A hedged account's two legs are closed far from both marks, so winners lose much more than the deficit |
| Wait until the other side has paid | Two hedged accounts can each wait for the other |
| Settle all markets or none | One bankrupt account in a halted market would hold back all profit everywhere |

**Cost.** While a market is unsettled, takes that add to its winning side are rejected, and it takes no funding samples.
Held-back margin now applies in the block of the jump too, so a maker with little to spare may be removed there.

**Test.** `money::deficits::a_bankrupt_account_collects_only_what_another_can_pay` and `money::search`, in the engine's
tests.
