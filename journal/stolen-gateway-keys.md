# What the thief of a gateway's key can still do

## The problem

Replicas take a gateway's word for who sent a message, and clients take any gateway that the authority has certified. Three gaps were
known. The options below were reasoned about, and only the last section's were built.

## A private gateway speaks for every oracle

Nothing that reaches a replica with a price is known only to the oracle: the gateway checks the login, and prices are not signed. The
thief can thus send the very bytes that the real gateway would, and no rule at a replica can tell them apart.

| option | verdict |
|---|---|
| Count one oracle for each gateway | Honest oracles share a gateway whenever another is down, and always in a venue that has one. Their prices would go stale |
| Pass the login's signature on | The thief of the host has every login made there. And it can act as the operator, who chooses the oracles |
| Sign each price and each action of the operator's | It closes the gap. But it is a new message that every oracle and tool must send, and helps only once unsigned ones are refused |

So it is a limit of this protocol. Private gateways belong on the replicas' own hosts, which are trusted anyway.

### Why signed prices were not built for 0.7.0

- **They would take nothing from the thief.** The same key speaks for the operator, who can add oracles, replace their keys and deposit. Like any gateway's, it also speaks for every trader, and so can withdraw.
  Every operator's action would need a signature too.
- **They could not be required.** Programs of 0.6.0 post prices and deposits after a login, some with nothing but HTTP. Until the last has changed, unsigned ones must run, and the thief sends those.
- **The fault model excludes it.** A gateway's key may be stolen because it faces the internet, and a private one does not. Where `init` puts it, its key lies in one folder with a primary's, under one user. Whoever can
  read the one can make that replica lie, which the model rules out.

That last step fails if a public gateway shares such a host, and nothing said so. `status` now warns of it (`a_public_gateway_beside_a_key_that_can_speak_for_the_oracles_is_warned_of`). `init` does not refuse it, since
0.6.0 took such lists. No independent reader has judged this argument yet.

## A client with only `ca.pem` trusts a removed gateway

That client's files are the same before and after the removal, and the thief shows what the gateway showed. So the client must take both
or neither, unless it goes by the time or asks somebody else.

| option | verdict |
|---|---|
| Certificates that expire within hours | The authority's key would have to stay online, and a wrong clock or a failed renewal would shut traders out |
| Ask a second gateway | A thief who can redirect the client can also hide the others |
| Give the client a new file | This is what there is: the cluster file, or a new authority. `init` prints the steps |

## A removal holds only on hosts that have the new file

`status` now exits 1 until every node has the file's members, and a running node never goes back to older ones. Followers also hear
the members from upstream. Replicas do not pass them to each other, since the file is not signed and a stolen key could then shut the others out.

An independent reader did not accept that the contract allows this, since it knows no private gateways. It stays an open bug, and signing prices has not been tried.
