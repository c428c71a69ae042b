# A stopped gateway never answered an order with a `cloid` that was in doubt

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** After SIGTERM in an outage the gateway took 8 s to exit, and closed both connections with nothing
  said.
- **Cause:** The reply was held until the order could no longer run, which is longer than a gateway drains.
- **Fix:** The wait ends when the gateway stops reading requests, and the client gets its 504.
- **Cost:** That 504 comes while the order may still run, so another gateway can say `unknownOid` of it until the nonce
  is 10 s old.
- **Test:** `a_gateway_that_stops_answers_an_order_in_doubt_before_it_exits`, in `crates/roles/hyperliquid`.
