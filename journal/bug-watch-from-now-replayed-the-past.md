# A subscription "from now" replayed the venue's whole past

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** At a gateway that had just restarted, old trades came as new.
- **Cause:** The SDKs took "now" from a pong, in which a gateway with no block yet says 0, and one that is cut off shows
  an old block.
- **Fix:** They take it from a gateway that has shown a new block since its hello. `height` waits for one that knows of
  a block.
- **Cost:** On a new connection, subscribing waits for one block. With no quorum it waits for the client's patience.
- **Test:** In both SDKs' scripted tests, `now_is_not_taken_from_a_gateway_that_gets_no_blocks`.
