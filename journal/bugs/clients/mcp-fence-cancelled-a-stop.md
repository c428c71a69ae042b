# A dead MCP server's fence cancelled a stop-loss that another had confirmed

- **Found by:** an independent test of budgets and MCP, by a model that had not written them.
- **How it showed:** A server was killed while its fence was on a slow link. A second server repeated the call and answered `waiting`. A second later the
  stop was cancelled, and no answer said so.
- **Cause:** The fence was a cancel by label, which also removes whatever rests under the label, with any key.
- **Fix:** Rules 7 have an action, `FenceLabel`, that stops only smaller keys that have not run. That also ends the documented race in which a second
  server cancelled the first one's order as it came to rest.
- **Tests:** `a_fence_stops_only_smaller_keys_that_have_not_run`, and `test_a_server_that_loses_a_race_leaves_the_order_on_the_book`.
- **Cost:** One more action in the protocol. No cancel's path has changed.
