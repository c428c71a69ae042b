# A hedger gave its winning leg to a friend while a price was pending

**Found by** an independent review of the known issues, by a model that had not written them.

**How it showed.** A sound account with 40,000 was long one market and short another. A fall of 30% was pending in both. It bought its short back from a
friend at the old mark, and went bankrupt a second later. An outsider bore 260,000. A resting order did the same, and so did the account's own liquidation.

**Cause.** A closing fill could lose its lots' share of equity at the mark, where this one lost nothing.

**Fix.** Takes, makers' fills and liquidations are [judged at the pending prices too](../../deficits.md). Transfers and withdrawals were safe already.

**Cost.** While a price stands that would bankrupt an account, its other positions close only at no loss.

**Test.** `money::pending`, and the search's `no_gang_gains_by_trading_while_a_price_is_pending`, in the engine's tests.
