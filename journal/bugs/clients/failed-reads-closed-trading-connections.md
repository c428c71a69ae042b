# With the relays or the store down, a client that read kept closing its trading connections

- **Found by:** an independent test of the SDKs, by a model that had not written them.
- **How it showed:** Cancels waited up to 1.3 s, and a switch of 1 s removed a live maker's orders.
- **Cause:** Any `unavailable` query or feed was taken to mean a gateway with no quorum. Every gateway said it, so the
  client backed off with no connection.
- **Fix:** The read is tried at the other gateway. The one that carries messages is left only if the other serves its
  feed. A spare that fails too makes way for a third.
- **Cost:** While no gateway can serve a feed, the spare [kept changing](spare-changed-while-no-gateway-could-read.md).
- **Test:** `a_gateway_is_left_for_an_unavailable_feed_only_if_another_serves_it` and the test before it, in both SDKs'
  scripted tests.
