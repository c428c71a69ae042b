# A subscription "from now" replayed the venue's whole past

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** At a gateway that had just restarted, old trades came as new.
- **Cause:** The SDKs took "now" from a pong, in which a gateway with no block yet says 0.
- **Fix:** `height` waits for a gateway that knows of a block.
- **Cost:** With no such gateway, subscribing fails once the patience is up.
- **Test:** In both SDKs' scripted tests, `now_is_not_taken_from_a_gateway_that_has_no_block_yet`.
