# Large cancels got in as repeats, for several times the share

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** At a share of 4.6 a second, a holder tried a cancel-many of 200 every 1.5 s, while its gateway's worker
was slow. It got 800 to 1,000 cancels in 24 s, and an equal holder 112.

**Cause.** A gateway gives a slow worker's cancels to a spare too, which takes such a
[repeat](bug-stall-throttles-within-share.md) uncounted if the holder is within its share. That test looked only at the last
0.8 s, and at neither the message's size nor the holder's debt. So each worker had a share of its own to give.

**Fix.** A repeat that is too large for the floor goes uncounted only if the spare has heard, since the copy came, that a
message as large was admitted, or if neither it nor the debt exceeds a second of the share. Any other is judged like a new
copy, and so is admitted if the holder has share left.

**Cost.** Such a message is charged twice if both workers admit it before either hears of the other.

**Tests,** in admission's `others_share.rs`: `repeats_of_large_messages_buy_no_second_share` fails without the fix.
`a_message_of_any_size_that_one_worker_admitted_is_taken_by_the_next` guards the failover.
