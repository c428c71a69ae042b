# A subscription "from now" replayed the venue's whole past

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** At a gateway that had just restarted, old trades came as new.
- **Cause:** The SDKs took "now" from a pong, in which a gateway with no block yet says 0, and one that is cut off shows
  an old block.
- **Fix:** They take it from a block that was sealed after the call began, by the gateway's clock. A first fix asked only
  for a new block since the hello, and another test showed that a gateway which was cut off later passed that. `height`
  waits for a gateway that knows of a block.
- **Cost:** Subscribing from now waits for one block, and with no quorum fails with `Unreachable` after the client's patience.
- **Also tried:** Until 0.4.0 it then fell back to the newest block that was shown, so a cut that outlasted the patience still
  replayed the blocks since the cut. Waiting however long it takes hung the caller through any outage. Passing over blocks by
  their times [loses those that an outage held up](from-now-skipped-a-block.md). Failing was the option that nobody had tried.
- **The gateway made the same guess:** one that was cut off ended a subscription with no `from` at the cursor of its own old
  block, from which a client of the plain APIs would resume elsewhere. It now refuses with no cursor.
- **Test:** In both SDKs' scripted tests, `now_is_not_taken_from_a_gateway_that_is_stuck_or_catching_up` and
  `..._that_is_cut_off_for_long`. In the gateway's, `a_gateway_with_no_new_block_gives_no_cursor_for_now`.
