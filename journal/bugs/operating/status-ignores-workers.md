# `status` and the page said "Orders can run" with four workers of a shard down

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** That shard's orders and cancels all expired. Gateways stayed ready, since blocks go on without a
shard, and no alert paged.

**Cause.** The verdict and its alert rule counted primaries and executors, and never workers.

**Fix.** Each primary says which of its workers it has heard in the last second. With under four for a shard the cause
is `no_quorum`, and with four `QuorumAtRisk` fires.

**Tests.** `the_alert_gives_the_same_cause_as_status_and_the_page` runs the rules in promtool, and
`tests/clients/page.rs` pauses four workers under a real browser.
