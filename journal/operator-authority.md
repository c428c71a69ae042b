# Who may speak for the operator

## The problem

Gateways check logins, and replicas believed whatever sender a gateway named. With one gateway's TLS key, which sits on a machine
that faces the internet, a deposit of a billion ran as the operator's. Reading the executor showed that the same key could also ask
for a whole snapshot. Released operator and oracle programs sign only their login.

## Options

None was measured. They differ in what they guarantee.

| option | for | against |
|---|---|---|
| Sign each message, and have replicas check | Holds at every gateway | Breaks every released oracle and operator program. JSON clients would have to sign the binary encoding. Queries would need it too |
| Pass the login's signature on to the replicas | No client changes | Whoever holds a gateway sees the logins made to it, so it fails wherever the operator logs in |
| Trust gateway 0 | No upgrade step | Gateway 0 faces the internet in the example host list |
| **Trust only gateways that are marked private** | No client changes. One comparison a copy, at the worker | A released deployment needs a gateway added. A private gateway's key is as dangerous as a replica's |

## The choice

Private gateways, enforced in `node/src/guard.rs` before a worker or an executor sees the message. A login seen at a public gateway is of
no use at a private one, since it signs the certificate. A public gateway answers the operator with a goodbye and not a failed login, because
released clients then try their next gateway. Loopback counts as private so that `up` and tests need no setting. Private address ranges
do not, since NAT may put them on the internet.

Only the operator replaces keys. If owners could replace their own, a gateway's thief, who can act as any trader, would keep every account
after the gateway was removed.

## What it leaves

A public gateway still reads whole blocks, since it makes the feeds from them. A proxy in front of a loopback gateway makes it public
without the venue knowing, unless the file gives its `names` or `private = false`.
