# No alert noticed an oracle that was wrong for under 10 s

**Found by** an independent review of the known issues, by a model that had not written them.

**How it showed.** By reading. A lone oracle could move a mark away and back between two scrapes.

**Cause.** The alerts read gauges.

**Fix.** Two counters, with the alerts `OracleSlipped` and `MarkOutranMargin`. A price counts when its oracle takes it back, since the first
to report a true jump is far from the others too.

**Cost.** A few comparisons for each price.

**Test.** `money::oracles` in the engine's tests, and `deploy/alerts.test.yml`.
