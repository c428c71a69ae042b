# A certificate could be that of another message with the same key

- **Found by:** the audit, which failed one of its short runs on a loaded machine.
- **How it showed:** A take waited for a later block, into which came another order under its key. That one was told
  `key_reused`, but the take's certificate named its batch, gateway and stamp. The audit took this for a breach of time
  priority.
- **Cause:** The batch was sought by sender and key alone, from the block of the outcome back.
- **Fix:** The content must match too. The audit no longer assumes that the certified copy came before the first ack of
  any copy, since a later retry may be the one.
- **Cost:** None.
- **Test:** `a_message_that_reused_a_key_is_not_certified_in_place_of_the_one_that_ran`.
