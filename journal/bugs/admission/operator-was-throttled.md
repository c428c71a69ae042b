# The operator's cancel-alls were throttled

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** In an overload of `exit`, 18 of the operator's 20 cancel-alls were refused.

**Cause.** Messages were exempt by their kind alone, so in `exit` and `cancel` the operator was a holder of weight 1.

**Fix.** Neither workers nor the ledger (`OperatorIsExempt`) refuse its cancels and exits.

**Cost.** None.

**Tests:** admission's `the_operators_cancels_and_exits_are_never_throttled`, and the engine's `the_operator_clears_any_number_of_accounts_at_once`.
