# A holder got its floor on top of its share

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** By sending a cancel-many of 200, and then single cancels at its floor, a holder got 1.7 shares for as long as it liked.

**Cause.** Each payment forgave all of a debt but the allowance and the rest of one large message. So what ran behind that was free.

**Fix.** It now lengthens the large debt (`LargeDebtGrows`).

**Cost.** None.

**Tests:** the engine's `what_runs_on_the_floor_behind_a_large_message_is_paid_for`.
