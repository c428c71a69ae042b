# Just after a failover, Python's refusal hid why a message was invalid

- **Who found it:** An independent test of the clients, by a model that had not written them, by reading.
- **How it showed:** In a scripted test with a `retry_for_s` of 0, an invalid message was refused with "the gateway is behind", by one
  that was not.
- **Cause:** Python [believes an `invalid`](read-went-back-after-a-failover.md) only from a gateway that has shown that it is not behind. With
  no time for a second copy, it gave its suspicion as a fact, and dropped the gateway's words. Rust names no symbols, and believes the first.
- **Fix:** The refusal says that the gateway may be behind, and what it said. Its code stays `unavailable`, since the message may be valid.
  The reply's `arrived` cannot decide that: the gateway's list of markets may be from a moment before.
- **Cost:** None.
- **Test:** `test_with_no_time_to_ask_again_the_refusal_has_what_the_gateway_said`.
