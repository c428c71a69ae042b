# A proxy in front of a loopback gateway made it public, while the venue trusted it as private

**Found by** a reading of the manual's limits, by a model.

**How it showed.** A gateway that listens on loopback was private unless its entry said otherwise. That is how one
behind a proxy is set up.

**Cause.** The default went by the gateway's own address.

**Fix.** The default is private only if every replica is on loopback too. A venue that `init` puts all on one machine's
loopback keeps the old default, since its users log in as the operator there. That is a known issue.

**Why the rest stays open.** A second attempt looked for a default that is safe on one machine too, and found none that
keeps commit 4d97630's programs working. Its manual lets them log in as the operator at a loopback gateway, at the address
that traders use, and they sign only their login. So replicas must take that gateway's word for the operator.

| tried, on paper | why it fails |
|---|---|
| Make the listed gateways public, and add private ones | A program with the gateway's address can no longer act as the operator or the oracle |
| Trust only connections that come from this machine, or that have no `Forwarded` header | A proxy's come from this machine, and one that passes TLS through adds no header. A gateway that has been broken into also skips its own checks |
| Have replicas check the login's signature | Whoever holds the gateway sees those logins, and the oracle's is always open |
| Have replicas check a signature on each message | No released program makes one |

The first was then built, for new gateways only, so that running venues kept theirs. It was undone. On a new venue from an
unchanged host list, commit 4d97630's Python SDK was refused as the operator at the listed gateway. And the cluster file
gained keys that programs of 0.1.0 refuse, which failed `a_venue_on_loopback_gets_a_cluster_file_that_the_release_can_read`.

What the trust gives away is narrow:

- Through the proxy, nobody acts as the operator without the operator's signing key. A thief of that key can use it from
  outside, which a public gateway would have refused.
- The gateway's TLS key is of no use from another machine, since every replica listens on loopback.
- Code that runs in the gateway can act as the operator. But the unit runs every node of a machine as one user, so that
  code can also read the replicas' keys and write their data, whatever the gateway is trusted with. `private = false`
  helps against it only where each node has a user and a folder of its own.

**Cost.** A deployment whose private gateway is on loopback must now say `private = true`.

**Tests.** `a_deployed_gateway_on_loopback_may_be_behind_a_proxy`, in `crates/formats/config/tests/edits.rs`.
`known_issue_init_trusts_no_gateway_unasked_on_one_machine` shows what is left.

**Since then** the host list [says which node is which, and which is private](../../numbered-hosts.md). That replaced this fix and its tests,
and closed what it left open.
