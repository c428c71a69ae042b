# A stall on a holder's own link can get copies within its floor throttled

**Found by** an independent test of the service, by a model that had not written it.

**How it shows.** In an overload where the floor is nearly the share, a holder sends the largest burst that its floor allows,
and goes on at the floor. Its link stalls for 80 ms meanwhile, and the last few of those copies are throttled.

**Cause.** The promise goes by when copies were sent, and the venue sees only when they reach a gateway. It allows 50 ms beyond
the promised 100 for bunching. Anything more looks just like a burst that is over the floor.

**Open.** Any allowance has a stall that passes it. A larger one also lets every holder run further over its floor, and
[every replica grants it](burst-at-every-replica.md). The time in a key would show the stall, but its sender chooses it.

**Tests,** in admission's `floor.rs`: `a_holders_own_link_may_stall_briefly` shows what is allowed for, and
`known_issue_a_stall_of_its_own_link_throttles_no_burst_within_the_floor` is expected to fail.
