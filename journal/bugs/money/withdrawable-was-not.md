# The margin view showed money as withdrawable that was not

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** It showed 95,000 while a withdrawal of 1 got `StaleOracle`. After each hour, its equity also left out
funding that was set but not yet booked.

**Cause.** The view had its own copy of the rule for withdrawals.

**Fix.** Both call `Accounts::spare` and `check_exit`, and every figure takes off funding that is owed. So `withdrawable` is
also 0 while trading is stopped or the account is frozen.

**Cost.** None.

**Test.** `fixes::money::stale_binds_trades` and `money::funding::the_view_counts_funding_from_when_its_rate_is_set` in the
engine's tests.
