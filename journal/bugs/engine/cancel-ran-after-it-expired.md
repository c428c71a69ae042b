# A Hyperliquid cancel could run after its `expiresAfter`

**Found by** an independent test of the clients, by a model that had not written them, from reading.

**How it showed.** A cancel, a `scheduleCancel` or the cancel half of a modify that was held up in the venue ran up to
10 s after its nonce, whatever `expiresAfter` said.

**Cause.** Only orders have a deadline of their own. For the rest, only the gateway looked at the time, as it sent them.

**Fix.** The time travels beside the message, with the address of the agent that signed it, and the engine rejects the
whole message as `Late`. A new action would have reached clients that cannot decode it. A key dated back would have lost
its place among the link's other keys. For an order that waits for a seal, the time is state.

**Cost.** 15 bytes in a batch for a link's message with a near `expiresAfter`.

**Test.** `a_links_message_that_has_expired_does_nothing` and `a_links_order_expires_while_it_waits_for_a_seal`, in the
engine's tests.
