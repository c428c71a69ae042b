# A builder's fee was accepted, and never charged

**Found by** its authors, who listed it as a limit.

**How it showed.** `approveBuilderFee` and an order with a `builder` succeeded, and nobody was paid.

**Cause.** ccxt sends both unasked, so both were let pass unread.

**Fix.** A fee above 0 gets HTTP 422, as all else that is not offered. So does ccxt's approval of its own, and it then
trades with a fee of 0.

**What is left.** An order with ccxt's own fee is still let pass. A ccxt that commit 4d97630 approved names that fee until it
is restarted, and never asks again, so it could otherwise place nothing. To charge the fee would take the trader's money for
an address that has no account here. Fills show the fee that was really paid.

**Cost.** A program that names another builder must leave out the fee. ccxt's first order takes one more request.

**Test.** `test_a_builders_fee_is_refused_since_none_is_charged` and
`test_ccxt_is_told_that_its_own_fee_is_not_offered_and_trades_without_it`, in `tests/hyperliquid/test_outcomes.py`.
`test_known_issue_ccxts_builder_fee_is_charged_or_refused` shows what is left.

**Since 0.4.0** ccxt's own fee is refused too: `test_ccxts_builder_fee_is_refused_like_any_other`.
