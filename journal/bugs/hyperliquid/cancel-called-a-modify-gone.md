# A cancel ended a modified order, and called it gone

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** Of 60 cancels that closely followed a modify, 48 ended the order and said that it was already gone.

**Cause.** A cancel's outcome counts only orders that rested, and any other outcome was taken to mean "gone".

**Fix.** A cancel that finds nothing asks what became of the order, and succeeds if that was stopped in its own block or
later. Counting queued orders in the outcome would break the rule that each counted order has a record of its removal.

**Cost.** The reply to a `cancelByCloid` that finds nothing waits for its block's seal, and for three more queries.

**Test.** `a_cancel_succeeds_if_it_ends_an_order_that_awaits_its_seal`, in
`crates/roles/hyperliquid/src/tests/reused_cloids.rs`.
