# The checker did not judge a holder that sends large messages seldom

**Found by** a review of the checks, by a model that had not written them.

**How it showed.** A holder with a share of 55 a second sent a message of 200 twice a second. It could get none for 40 s, or
twice its share, and `unfair` stayed at 0.

**Cause.** A holder counted as over its share only if it sent in every 100 ms.

**Fix.** A large message fills a gap for as long as its further parts would, at the holder's rate. The contract's sliced part
and its widening apply, so in this case starvation shows after about 25 s.

**Cost.** None. Pulses of single messages are still not judged, since a share cannot be saved up.

**Tests:** the checker's `a_holder_that_sends_large_messages_twice_a_second_may_not_be_starved`.
