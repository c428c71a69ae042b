# A market trigger order traded up to a basis point beyond its price

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** With its trigger and the mark at 49,900 and its price at 49,650, it sold at 49,646.

**Cause.** Its slippage was rounded up to whole basis points.

**Fix.** It is rounded down. That changes the message, and a gateway of 0.4.0 would place a resend again. So executors
now tell gateways which rules are required, and the new form is used only from rules 5 on. Every copy recognises both.

**Cost.** A resent trigger order may take one more round trip. Until `finalize` the bug remains.

**Test.** `a_market_stop_trades_no_further_than_its_price` and
`a_market_stop_is_placed_once_by_gateways_on_both_sides_of_an_upgrade`, in `crates/roles/hyperliquid`.
