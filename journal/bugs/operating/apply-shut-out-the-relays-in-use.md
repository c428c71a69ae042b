# `apply` shut out the relays that every gateway still used

**Found by** an independent test of the operator's new tools, by a model that had not written them.

**How it showed.** New relays were added, and the old ones removed before the gateways had restarted. No gateway had feeds.

**Cause.** The check went by the newest cluster file, and a gateway keeps the relays that it started with. `status --ok-to-stop` shared the mistake.

**Fix.** Gateways and relays export their sources, and the check follows those. It goes by the file only for a node that does not say.

**Cost.** A few more series on each gateway and relay.

**Test.** `a_gateway_depends_on_the_relays_that_it_started_with` in the monitor's tests.
