# Large cancels got in as repeats, for several times the share

**Found by** an independent test of the clients, by a model that had not written them. It is still open.

**How it showed.** At a share of 4.6 a second, a holder tried a cancel-many of 200 every 1.5 s, while its gateway's worker
was slow. It got 800 to 1,000 cancels in 24 s, and an equal holder 112.

**Cause.** A gateway gives a slow worker's cancels to a spare too, which takes such a
[repeat](stall-throttles-within-share.md) uncounted if the holder is within its share. That test looked only at the last
0.8 s, and at neither the message's size nor the holder's debt. So each worker had a share of its own to give.

**What was tried.** A repeat that was too large for the floor went uncounted only if the spare had heard that a message as large
was admitted. The holder above then got 200. But a message was charged twice if both workers admitted it before either heard of the
other. In a later independent test, two workers paused for 120 ms, and a holder at 68% of its share had its next cancel-many
throttled, in three runs of three. That is the worse bug, so the change was undone. A refund of the second charge was not tried.

**Tests,** in admission's `others_share.rs`: `known_issue_repeats_of_large_messages_buy_no_second_share` is expected to fail.
`a_message_of_any_size_that_one_worker_admitted_is_taken_by_the_next` guards the failover.
