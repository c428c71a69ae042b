# A market trigger order traded up to a basis point beyond its price

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** With its trigger and the mark at 49,900 and its price at 49,650, it sold at 49,646.

**Cause.** Its slippage was rounded up to whole basis points.

**Fix.** It is rounded down. That changes the message, and a gateway of 0.4.0 would place a resend again. So executors
now tell gateways which rules are required, and the new form is used only from rules 5 on. Every copy recognises both.

**Cost.** A resent trigger order may take one more round trip. Until `finalize` the bug remains.

**Test.** `a_market_stop_trades_no_further_than_its_price` and
`a_market_stop_is_placed_once_by_gateways_on_both_sides_of_an_upgrade`, in `crates/roles/hyperliquid`.

**What is left.** A price within a basis point of the trigger rounds to no slippage, so the order trades only at the mark or better
(`known_issue_a_market_stop_within…`). These were weighed, and none was built:

| option | why not |
|---|---|
| One basis point at least | That is the bug above: with a trigger of 49,900 and a price of 49,899 it sells at 49,896 |
| An immediate-or-cancel limit at that price | A mark that has jumped a few ticks past the trigger leaves it unfilled for good, where today it fills at the mark. It would be listed as a limit |
| A finer unit in the engine | The price of a `Market` order is in records that 0.4.0's clients read as basis points |

**A fix is left, untried.** A reader pointed out that the finer limit need not be in the order's price. Under rules 5 the stop could carry it in
a field of its own, beside basis points that are rounded up.
