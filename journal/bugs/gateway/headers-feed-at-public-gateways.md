# At a public gateway the `Headers` feed stopped for good after a failover

- **Who found it:** an independent test of the gateway, by a model that had not written it.
- **How it showed:** the feed could neither go on nor resume, and the alert for a stolen gateway key fired.
- **Cause:** the gateway fetches a missing header in the operator's name, and replicas let a public gateway ask only for
  whole blocks so. Gateways on loopback are private, so no test met it.
- **Fix:** replicas let it ask for headers too, which are public anyway.
- **Cost:** none.
- **Test:** `a_public_gateway_may_fetch_what_its_feeds_are_made_from` of the node.
