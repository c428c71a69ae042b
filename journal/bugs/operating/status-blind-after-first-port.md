# After `first_port` changed, `status` saw no node, and never allowed the first restart

**Found by** an independent test of the operator's new tools, by a model that had not written them.

**How it showed.** `status` called all seven replicas down while they traded, and `operator halt` found no gateway.

**Cause.** Only `apply` fell back on the ports from before the edit.

**Fix.** The fallback is now in the one function that asks admin ports, and the commands that log in also try the gateways' earlier ports.

**Cost.** While such an edit is unfinished, a silent node is waited for twice. `init` keeps no earlier file, so this does not help a change by hand.

**Test.** `edits_are_judged_by_the_nodes_files_and_nodes_are_reached_on_the_ports_that_they_have` in the tests of operations.
