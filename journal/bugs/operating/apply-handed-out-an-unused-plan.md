# `apply` handed out a forced start that was only planned

**Found by** an independent test of the operator's new tools, by a model that had not written them.

**How it showed.** The plan was made while four replicas were down. Gateways took it and left the old epoch, so the venue stayed down when the four came back.

**Cause.** A plan counted as unused only while four replicas traded in the old epoch, which is never so when one is needed.

**Fix.** A plan counts as unused until a node shows a commit of its epoch. Likewise a folder that lacks the nodes' plan is refused, unless the venue trades without that.

**Cost.** In the middle of a recovery, files must be copied by hand.

**Test.** `a_plan_is_neither_handed_out_nor_withdrawn_while_the_venue_is_down` in the monitor's tests.
