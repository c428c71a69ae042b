# One `tid` named different trades in different places

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** 149 of two makers' 150 tids named another trade on the `trades` channel.

**Cause.** Each list numbered its own rows.

**Fix.** A tid comes from the fill's cursor. The channels read their rows from the index, which has it.

**Cost.** Tids have changed, and rise only within a block. The `trades` and fill channels wait for a query, and for an
index that is being rebuilt.

**Test.** `test_a_trade_has_one_id_and_one_time`, in `tests/hyperliquid/test_history.py`.
