# `status`, `trading` and the operator's page called reduce-only markets open

**Found by** an independent test of the pages, by a model that had not written them.

**How it showed.** With every market reduce-only, they said that orders could run, while opening orders were rejected.

**Cause.** They knew only halted, stale and delisted markets.

**Fix.** All three now count or name such markets, and say when only closing orders can run. That is the operator's own
choice, so no alert fires. The metric is `markets_reduce_only`.

**Test.** `reduce_only_markets_are_not_called_open` and
`the_operator_stops_reopens_changes_and_delists_and_the_ledger_adds_up`.

**Cost.** One more metric.
