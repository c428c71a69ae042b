# A subscription "from now" replayed the venue's whole past

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** At a gateway that had just restarted, old trades came as new.
- **Cause:** The SDKs took "now" from a pong, in which a gateway with no block yet says 0, and one that is cut off shows
  an old block.
- **Fix:** They take it from a block that was sealed after the call began, by the gateway's clock. A first fix asked only
  for a new block since the hello, and another test showed that a gateway which was cut off later passed that. `height`
  waits for a gateway that knows of a block.
- **Cost:** Subscribing from now waits for one block. With no quorum it waits for the client's patience, and then
  starts after the newest block that was shown. So a cut of all the client's gateways that outlasts its patience still
  replays the blocks since the cut.
- **Test:** In both SDKs' scripted tests, `now_is_not_taken_from_a_gateway_that_is_stuck_or_catching_up`.
  `test_known_issue_now_is_not_taken_from_a_gateway_that_is_cut_off_for_long` shows what is left. At first no fix could have
  passed it, since it gave the SDK no turn after the cut healed. It now serves the blocks and their headers, and asserts on
  the first that is delivered. Passing over blocks by their times passes it, but
  [loses those that an outage held up](from-now-skipped-a-block.md), which is worse.
- **Also tried:** Waiting for a new block, however long that takes, passes that test. But the call then hangs through any outage,
  past the client's patience, and so did the program that first showed this bug. That was undone.
