# After a cold start on slow clocks, cancel-alls are rejected while orders run

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** A venue began on clocks 30 s fast, which were then put right. Later all primaries were down for 6 s.
For 56 s, cancel-alls with keys of the gateways' time were rejected as `KeyInFuture`.

**Cause.** The venue's clock resumes from its last block, while gateways that stayed up have counted the outage. The
engine now rejects a cancel-all whose key is over 2 s ahead, so that one cannot bar orders for hours.

The gap between blocks hid the outage for the same reason, so no reopening followed.

**Fix.** Each reading of the clock names the last cold start, and a gateway begins its clock afresh when that changes. A
leader whose clock is ahead of the wall clocks at a cold start seals nothing until the gap counts as an outage. A grant
with a key over 2 s ahead is now rejected too, since it superseded every later one. A revocation is never rejected.

**Cost.** Eight bytes in each reading. Such a cold start takes up to 1 s longer, and its reopening is the shortest.

**Tests.** `a_cold_start_on_slow_clocks_takes_the_gateways_back_with_it_and_reopens` of the simulator, and
`a_grant_with_a_key_far_in_the_future_supersedes_no_later_one` of the engine.
