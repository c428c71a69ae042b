# A gateway that was cut off answered queries from the past

- **Who found it:** an independent test through Hyperliquid's API and the command line, by a model that had not written
  them.
- **How it showed:** in a region that was cut off, an order that had filled was unknown and positions were empty. With
  no quorum at all, `trading` and `/v1/status` said that trading was open.
- **Cause:** copies and feeds asked whether blocks were coming. Queries did not.
- **Fix:** an answer is passed on only while blocks come and its source has run a recent anchor, unless it is one that
  cannot change. The second condition covers a host that wakes from a freeze with old blocks to publish.
- **Cost:** no reads of the present without a quorum, or from executors that are over about 2 s behind.
- **Test:** `a_gateway_with_no_blocks_gives_only_answers_that_cannot_change` and
  `a_host_that_wakes_from_a_freeze_does_not_take_its_old_blocks_for_the_present` of the gateway.
