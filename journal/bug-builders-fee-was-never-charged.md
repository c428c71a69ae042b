# A builder's fee was accepted, and never charged

**Found by** its authors, who listed it as a limit.

**How it showed.** `approveBuilderFee` and an order with a `builder` succeeded, and nobody was paid.

**Cause.** ccxt sends both unasked, so both were let pass unread.

**Fix.** A fee above 0 gets HTTP 422, as all else that is not offered. ccxt's own fee is still let pass,
since a bot that runs across the upgrade believes it approved, and could otherwise place nothing.

**Cost.** A program that names another builder must leave out the fee.

**Test.** `test_a_builders_fee_is_refused_since_none_is_charged`, in `tests/hyperliquid/test_outcomes.py`.
