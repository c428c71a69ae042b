# A public certificate locked out the Python and TypeScript clients that trust `ca.pem`

- **Found by:** an independent test of the SDKs on real processes, by a model that had not written them. It followed the manual, restarted the gateways one by one, and could no longer cancel.
- **Cause:** A gateway shows its public certificate to whoever asks for a name in it. The Rust SDK asks for `gateway.tidewater`. The other two asked for the name that they dialled, and trusted only `ca.pem`.
- **Fix:** A client that was given an authority, and cannot verify what it is shown, dials again and asks for `gateway.tidewater`. That certificate must still carry the name that was dialled.
- **Not chosen:** To ask for that name at once would break a client whose file holds a public authority, and a load balancer that routes by name. To trust the system's authorities too would give up the pinning.
- **Cost:** One more TCP and TLS handshake for each such connection.
- **Left:** Clients that are already installed. I found no safe way for the gateway to serve them, and built none of these:
  - A handshake does not say whom the client trusts. The released Python SDK differs only in its store of authorities, whether it has `ca.pem` or not, and both kinds must keep working.
  - One chain could satisfy both kinds if the venue's authority signed the public root. But every `ca.pem` has a path length of 0, which forbids that.
  - The gateway could show its own certificate to an address whose last handshake came to nothing. But Node refuses without an alert, and so looks like a monitor. Behind a load balancer, anybody could then make other people's handshakes fail.

  The manual now has the operator give the public certificate a name of its own.
- **Test:** `the_sdks_that_trust_only_the_venue_log_in_by_a_name_that_has_a_public_certificate`, on real processes.
