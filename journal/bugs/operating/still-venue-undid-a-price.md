# `up --still` undid a price that was posted by hand, and answered `done`

**Found by** a review of the tests that fail by chance, by a model that had not written them.

**How it showed.** A price whose key was 1.5, 3 or 5 s old when it ran left the mark unchanged. On a busy machine
`prices_posted_by_hand_stand_on_a_still_venue` kept 91 of 100.

**Cause.** Of an oracle's two prices the greater key stands. The demo repeated each mark as the same oracle, under a key that was 1 s old.

**Fix.** Marks are repeated under a key that is 7 s old. A pending price needs a greater key to be borne out, so those alone still go
under the recent one.

**Cost.** A market that was priced by hand is not priced again for 7 s, so `operator oracles` calls the oracle silent there for the last 2 or 3 s of that.
A price is still undone if it takes over 7 s to run, or over 1 s while it replaces a pending one.

**Test.** `a_price_that_is_slow_to_arrive_stands_on_a_still_venue_and_a_far_one_is_borne_out`.
