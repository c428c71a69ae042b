# Python's `submit(key=…)` said `KeyReused` of the very action that had run

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** In a new market, at a gateway whose follower lagged.
- **Cause:** The JSON API took the follower's list of markets as current, and refused the copy as invalid. The SDK then
  concluded from that refusal that the key had run with another action.
- **Fix:** The list must reflect the gateway's published block. The SDK always sends the copy that compares.
- **Cost:** An unknown symbol is refused later by the follower's lag.
- **Test:** `test_a_key_that_a_lagging_gateway_called_invalid_is_still_compared`, and
  `the_markets_are_fetched_as_of_the_newest_block_and_once_for_any_case`.
