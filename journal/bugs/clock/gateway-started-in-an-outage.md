# A gateway that started during an outage took the last block for the present

- **Who found it:** an independent test of the core, by a model that had not written it.
- **How it showed:** after a power cut of 15 s, `Pong` was 15 s behind, and valid cancels were refused as `KeyInFuture`.
- **Cause:** the first height that a gateway heard counted as a new block, and its time as the venue's.
- **Fix:** a gateway serves, and believes an executor's time, only once it has seen one go from a block to the next.
  Logins wait for that.
- **Cost:** a gateway is ready up to one block later.
- **Test:** `a_gateway_that_starts_in_an_outage_takes_neither_the_last_block_nor_its_time_for_the_present` of the
  gateway.
