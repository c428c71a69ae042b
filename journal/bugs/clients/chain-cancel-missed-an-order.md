# A chain's cancel succeeded, and an order of the chain was filled

- **Found by:** an independent test of the SDKs, by a model that had not written them.
- **How it showed:** A refused replace was sent again under its key and placed, and the next was refused. Its cancel
  left the placed one resting. So did the cancel of a replace that was refused for an unconfirmed switch.
- **Cause:** What might rest before a failed link was worked out once, when it failed. A link that the switch held back
  never entered its chain.
- **Fix:** A failed link keeps its predecessor, and a cancel walks the chain as it stands. All submissions of a key
  share one link. Every refusal takes the same path, and a link whose key the caller chose is in its chain before it
  waits.
- **Cost:** A cancel walks the failed links before its order.
- **Test:** `a_cancel_finds_a_refused_link_that_was_sent_again_and_placed` and
  `a_cancel_finds_the_order_before_a_link_that_the_switch_holds_back`, in both SDKs' scripted tests.
