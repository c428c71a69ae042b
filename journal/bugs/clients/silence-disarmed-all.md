# `keep_on_disconnect` took silence for a venue that is not finalized, and disarmed every client's switch

- **Found by:** reading the fix of [the bug before it](unarmed-client-disarmed-all.md).
- **Cause:** Before `finalize` there is only the plain message, which afterwards disarms all of a key's switches. The SDKs sent it whenever they did not
  know that the venue was finalized: when the question timed out, and when they had armed the plain switch and not asked since.
- **Fix:** The question has three answers: yes, no and none. Only a refusal of the action itself is a no, and `keep_on_disconnect` uses no answer from
  before its call. With no answer in its patience, it refuses. The plain message's key is made before the question, so that it spares the switches
  that are armed if `finalize` comes in between. A client also forgets the plain switch once it has disarmed it.
- **Cost:** Before `finalize` the call takes one more round trip, and in Rust a connection.
- **Left:** A live gateway may hear of `finalize` a moment after another. A switch that is armed in that moment can be disarmed, until its client's
  next renewal. And `cancel_on_disconnect` still arms the plain switch when it gets no answer, since that protects its orders under either rules.
  Clients of 0.5.0 share that switch, as they always did.
- **Test:** `no_switch_is_disarmed_while_the_venue_does_not_say` and `a_client_that_has_missed_finalize`, in both SDKs' scripted tests. All failed before the fix.
