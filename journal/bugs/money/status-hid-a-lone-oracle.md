# `status` said nothing of a lone oracle

- **Found by:** a reading of the known issues, by a model that had not written the code.
- **How it showed:** Every venue begins with one oracle, whose wrong price no rule can tell from a true jump. Only the manual said so.
- **Cause:** No node reported how many oracles count.
- **Fix:** Executors export `oracles_counted`, and `status` and the operator's page warn while a market is listed and that is 1. An oracle that was added and has sent no price does not count.
- **Cost:** The demo of `up` always shows the warning. The exit code is as before.
- **Tests:** `markets_that_one_oracle_prices_are_warned_of`, which failed before, and the end of `only_the_address_that_is_printed…` on real processes.
