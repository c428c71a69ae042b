# One `approveAgent` hung the Python SDK's `watch_blocks` for ever

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** The client reconnected without end or error, and could never read that block.
- **Cause:** The SDK lacked the action `set_signer`, and one reply that it could not decode ended the connection.
- **Fix:** It has the action. A reply that it cannot read fails only its own call or subscription. A test compares its
  types with the gateway's OpenAPI description.
- **Cost:** None.
- **Test:** tests/live/test_types.py, and `test_a_reply_that_cannot_be_read_fails_only_its_own_call`.
