# The thief of a removed gateway's key can pose as a gateway to clients

- **Found by:** a model, while it made clients refuse removed gateways.
- **How it shows:** A client that has only `ca.pem` accepts the removed gateway's certificate, until the authority is replaced.
- **Cause:** Nothing that such a client holds changes when a gateway is removed.
- **No fix is possible.** If the thief is all that the client reaches, its input is the same before and after the removal,
  and before it the client must accept. Only something that expires or is delivered could differ. Tried on paper:

  | remedy | why it fails |
  |---|---|
  | A list of revoked certificates | It must reach the client, as a new `ca.pem` must, and released programs read none |
  | Short-lived certificates, or stapled proofs | The authority's key is with the operator, not on a host. The venue would stop whenever nobody renewed them |
  | Ask a second gateway | The client may know only one, and whoever can redirect one address can redirect both |

  Replacing the authority, in three steps and with no outage, shuts the key out.
- **Test:** `a_client_with_only_the_authority_trusts_a_removed_gateway_until_that_is_replaced`. This is a limit, so `init` prints
  those steps whenever it shuts out a public gateway's key.
