# A subscription "from now" replayed the venue's whole past

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** At a gateway that had just restarted, old trades came as new.
- **Cause:** The SDKs took "now" from a pong, in which a gateway with no block yet says 0, and one that is cut off shows
  an old block.
- **Fix:** They take it from a block that was sealed after the call began, by the gateway's clock. A first fix asked only
  for a new block since the hello, and another test showed that a gateway which was cut off later passed that. `height`
  waits for a gateway that knows of a block.
  A second fix gave up after the client's patience, and began after the newest block that was shown. That replayed the
  blocks since a long cut. Passing over them by their times [loses those that an outage held up](bug-from-now-skipped-a-block.md).
  So the call now waits until it is shown a new block.
- **Cost:** Subscribing from now waits for one block, and so through an outage. A caller that gives a height does not wait.
- **Test:** In both SDKs' scripted tests, `now_is_not_taken_from_a_gateway_that_is_stuck_or_catching_up`. For a long cut,
  Python's `test_now_is_not_taken_from_a_gateway_that_is_cut_off_for_long` and Rust's
  `a_subscription_that_begins_in_an_outage_waits_it_out_and_then_skips_no_block`.
