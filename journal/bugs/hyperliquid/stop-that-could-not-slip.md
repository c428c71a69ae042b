# A market stop within a basis point of its trigger might never fill

**How it showed.** It was [left over](market-stop-passed-its-price.md) from rounding slippage down: such a stop got none, and traded only at
the mark or better.

**Fix.** From rules 6 on it is rejected, with the cause. Rejecting it in the gateway alone would be wrong while another copy is on its way
through a gateway that has not heard of `finalize`. So a void takes the item's key, as for an expired request, and every copy recognises
both the void and the order. Whichever comes first decides.

**Cost.** The rejection takes a commit. Until `finalize` the stop is placed as before.

**Test.** `a_market_stop_within_a_basis_point_of_its_trigger_is_rejected_from_rules_6_on`.
