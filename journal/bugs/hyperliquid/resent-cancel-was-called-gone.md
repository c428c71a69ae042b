# A resent `cancelByCloid` that had succeeded called its order gone

**Found by** a model that read an earlier fix, and had not written it. No release had the bug.

**How it showed.** In a scripted test, a cancel stopped an order that awaited its seal. Once the cloid had been used
again, its resend got an error.

**Cause.** Its reply went by the cloid's newest order.

**Fix.** It goes by the newest up to the cancel's own block.

**Cost.** None.

**Test.** `a_cancel_succeeds_if_it_ends_an_order_that_awaits_its_seal`, in `crates/roles/hyperliquid`.
