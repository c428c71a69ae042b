# A key that was sent to several gateways at once used its share at each

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** A holder sent 270 cancels a second, under its floor of 300, each to three gateways. 39% of the copies were throttled,
and 9% of the cancels never ran.

**Cause.** A worker knew a duplicate only if the other replica's batch had already come. Until then each counted its copy and
reported it, so all saw three times the demand. Each then passed a third of the rate, and much the same third.

**Fix.** Workers take such [twins](../../twins-and-pulls.md) off each other's reports, also for a `restrict` and for the venue's demand.
Workers that pass the same keys each have the parts of all. A report follows all of its batches, so that peers have met the twins.

**Cost.** A worker looks up every entry of its peers' batches, where it only listed them. A flooder that sends each key to n replicas can
fill n shares of batch space with duplicates. No message has changed.

**Tests:** admission's `twins.rs`, and the worker's `a_key_that_reaches_three_workers_at_once_uses_its_share_once`.
