# When deleveraging took more than one block, a hedged account could spend profit that was about to be taken back

**Found by** an independent test of the executor, by a model that had not written it.

**How it showed.** A hundred small accounts, or any crash of 4,000, used up a block's budget, so Ann waited. Tom used his
profit from her to close his loss in a second market. Her deleveraging then left him a debt, which the fund paid.

**Cause.** Profit was in doubt only while a market could not liquidate, and not while liquidation was merely behind.

**Fix.** Profit is in doubt until its market is [settled](bankrupt-closed-against-bankrupt.md), whatever the reason.
An account that has not been reviewed counts as possibly bankrupt.

**Cost.** In a large crash, hedged accounts cannot close their losing legs until liquidation has caught up.

**Test.** `money::deficits::profit_is_in_doubt_while_liquidation_is_behind` in the engine's tests.
