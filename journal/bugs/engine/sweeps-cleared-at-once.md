# A take, or a second sweep, cleared a large sweep's dead orders all at once

**Found by** `workloads/costly.toml`, and by a model that read the engine after it. Forty holders each cancel 100,000
orders there, and blocks stopped for up to 0.6 s.

**Cause.** A large sweep's dead are cleared in slices, but two things could not wait for those. An order removed every
dead order that it passed, with its row and its record, so that the next would not read it again. And an order could be
dead by one sweep only, so a sweep that shared orders with another removed all of its own.

**Fix,** under rules 3.

- A dead order that is passed only leaves the book, which needs one read of its row, loaded ahead. Its row and its record
  wait for the slices. Passes start at the front of a book, so the state is one place for each book and sweep.
- Sweeps may share orders, and each order belongs to the first that killed it. A later sweep finds the living among those
  that have come to rest since, and reads none of the dead. A repeated sweep has 1.75 s of its own, where it had what
  was left of the first one's.
- A withdrawal, which cleared all of its account's dead, clears them only while their margin is in its way.

Leaving passed orders in the public depth would have needed no state. But a quote that rests across them would have shown
a crossed book for up to 2 s, and just after a price has moved.

**Cost.** A level can fall before the `Removed` records of its dead orders come. Passing is still one read for each dead
order, once, so it is bounded only by what placing them paid. A sweep's last record waits for those of older sweeps.

**The rest of it,** under rules 4. A message that needed the margin of its account's dead orders still cleared them until it
had it, and so all of them if it was rejected: up to 100,000. So did a reduce-only order that outgrew its position. Now a
*stake*, one sender's orders on one account in one market, keeps their sums. A sweep kills the stakes in its scope and takes
their sums off the positions, and later orders open new stakes. So no check knows of the dead at all, and these went: the
retries after clearing, the sets of later orders, the search for overlapping sweeps, and tombstones, which made the sums
inexact. A sweep of a whole sender now reads each of its stakes, where it read one count. A `Sweep` record no longer counts
the dead of other scopes' sweeps, which have records of their own.

**Tests,** in the engine's `sweeps.rs`: the three whose names end in `to_the_slices` and concern margin or a position,
`a_revocation_after_a_large_cancel_all_clears_in_slices` and
`a_take_after_a_large_cancel_all_leaves_the_dead_to_the_slices`, which were expected to fail until now, and
`the_dead_that_an_order_passed_stay_off_the_public_book_after_a_restore`,
`a_withdrawal_after_a_large_cancel_all_leaves_the_dead_that_are_not_in_its_way` and
`sweeps_that_share_orders_each_count_their_own_and_say_when_their_scope_is_clear`, which fail on the engine before.
