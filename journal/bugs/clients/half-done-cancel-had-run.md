# Another client was told that a chain's cancel had run while an order rested

- **Found by:** an independent test of the SDKs, by a model that had not written them.
- **Cause:** The cancel was several messages, and only the sending client knew which.
- **Fix:** It is [one `CancelMany`](../../a-chains-cancel.md) under the caller's key.
- **Test:** `a_chains_cancel_is_one_message_under_the_callers_key` in both SDKs' scripted tests, and
  `another_client_is_told_of_the_whole_cancel_and_can_send_it_again` on real processes. The scripted tests of the several messages were
  replaced, since those are no longer sent.
