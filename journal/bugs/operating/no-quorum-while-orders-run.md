# `status` said `no_quorum` while orders ran

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** One worker was dead, and the watching machine could not reach the admin ports of three replicas.

**Cause.** The workers of primaries that did not answer counted as dead. The alert had the same rule.

**Fix.** Such a worker counts as running if other nodes have links to it and to its primary. Calling the verdict unknown
would have silenced the alert when that region really is lost. Nodes of 0.4.0 do not report their links.

**Test.** `the_alert_gives_the_same_cause_as_status_and_the_page` in the monitor's tests.

**Cost.** Nodes report their links.
