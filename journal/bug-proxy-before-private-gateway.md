# A proxy in front of a loopback gateway made it public, while the venue trusted it as private

**Found by** a reading of the manual's limits, by a model.

**How it showed.** A gateway that listens on loopback was private unless its entry said otherwise. That is how one
behind a proxy is set up.

**Cause.** The default went by the gateway's own address.

**Fix.** The default is private only if every replica is on loopback too. A venue that `init` puts all on one machine's
loopback keeps the old default, since its users log in as the operator there. That is a known issue.

**Cost.** A deployment whose private gateway is on loopback must now say `private = true`.

**Tests.** `a_deployed_gateway_on_loopback_may_be_behind_a_proxy`, in `crates/formats/config/tests/edits.rs`.
