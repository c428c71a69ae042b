# `status` cleared a venue with wrong clocks or old cluster files, and the stop of its last quick gateway

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** It exited 0 with three replicas' clocks 10 minutes wrong, and while hosts lacked a new cluster file.
`--ok-to-stop` cleared a gateway though all the others were slow.

**Cause.** Only the majority's clock was reported, other members were a mere warning, and a slow gateway counted as any
other.

**Fix.** Each process reports its wall clock, and one that is 10 s from the median is a problem. So are other members,
which makes the runbook wait until a removal holds everywhere. The last gateway for traders that is not slow must stay.

The first version failed for any node's clock, and so for a venue that worked with gateways a day off. Only primaries
steer the venue's clock, so another node's is now a warning.

**Cost.** `status` exits 1 in those cases.

**Test.** `a_node_with_a_wrong_clock_or_other_members_is_named_as_a_problem` and
`the_last_gateway_that_is_not_slow_must_stay` in the monitor's tests.
