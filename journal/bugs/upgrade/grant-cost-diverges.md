# Narrowing a grant made replicas diverge, and a cold start rewrote that block

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** An agent with 300 orders had cancelled its orders in 39 other markets, and a new grant left those out.
Any replica that had ever restarted wrote another `Cost` record, and exited as outvoted. After a cold start all seven
gave that block another hash than clients had read.

**Cause.** The grant was billed for a search of each market in which the agent had rows. Those included tombstones, which
no snapshot holds.

**Fix.** Only markets with orders are swept and billed, under rules 2 as well, so that replays agree. A block of rules 2
that billed for tombstones cannot be worked out from its input. When its header is known, the engine tries the costs
that its grants could have shown until one gives that hash, or reads them from the archived records
(`doubtful_costs.rs`). A cost is not state, so nothing else changes.

**Cost.** None under rules 3. From a header alone, the search is sure to succeed for up to about three such grants in one
block, and gives up after some seconds.

**Tests.** The executor's `doubts.rs`. The seeded `nothing_that_a_snapshot_leaves_out_reaches_a_block` fails without the
fix.
