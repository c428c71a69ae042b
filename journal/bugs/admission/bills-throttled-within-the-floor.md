# What a holder's earlier messages cost got copies within its floor throttled

**Found by** a model that was fixing admission, with random histories held to the promise's first test. It has been seen only
in virtual time.

**How it showed.** In an overload, a holder made one costly take. Cheap ones that it then sent within its floor were throttled,
by the hundred. Between continents that went on for over a second after the take.

**Cause.** Three things.

- For 0.9 s after a bill, a holder was paced by what its last messages had cost, even within its floor.
- A bill counted against the floor from when it came. The promise counts it from when its message was sent.
- A gateway's ration held a large message against its sender until it was paid for, which could take seconds.

**Fix.** A copy that is within the floor, by list prices and the bills that have come, is admitted. A bill is taken to be three
round trips late, 0.6 s at most. The holder may lead its floor by that much of its bills, and a window that would outlast the
promise's second is spared them. A ration forgets a message after 0.8 s.

**Cost.** Costly takes in flight [cannot be told from cheap ones](few-costly-messages.md), so a holder whose list prices are
within its floor now gets more. These are its shares beside three flooders, where the floor is nearly the share of 500 a second:

| its takes a second | each costs | `continental`, before | after | `global`, before | after |
|---|---|---|---|---|---|
| 200 | 4 | 1.01 | 1.05 | 0.96 | 2.0 |
| 200 | 10 | 1.00 | 1.00 | 0.99 | 5.8 |
| 50 | 31 | 1.03 | 1.12 | 0.92 | 5.1 |
| 200 | 100 | 0.90 | 3.7 | 14 | 33 |

**Still open.** That breaks `unfair`. And a bill that is later than three round trips still counts for too long. Bills could
carry their messages' time, but those of a flood that puts the executors a second behind would then never count, and nothing
would hold it back. That was not tried.

**Tests,** in admission's `floor.rs`. These fail without the fix: `cheap_takes_are_not_throttled_for_what_the_last_one_cost`,
`a_bill_counts_against_the_floor_no_longer_than_its_message_does`, `no_past_keeps_out_a_copy_within_the_floor` and
`a_gateway_holds_no_large_message_against_its_sender_for_a_second`. `known_issue_costly_takes_in_flight_get_one_share` and
`known_issue_a_bill_that_is_held_up_throttles_nothing_within_the_floor` show what is open.
