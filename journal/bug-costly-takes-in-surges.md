# A flood of costly takes was admitted in surges, at over twice its share

**Who found it.** A run of `workloads/costly.toml` on an idle machine, by a model that had not written admission.

**How it showed.** `unfair` broke 610 times before the sweeps began. The venue admitted 8.9 million in 2 s, at a
capacity of 2 million a second.

**Cause.** A worker paces a holder by what its last messages cost, and forgot that 0.9 s after the last bill. A holder
that is paying off a debt is refused, and so gets no bills. When the debt was paid, its takes counted 1 each again, and
hundreds came in before the next bill. That made the next debt.

**Fix.** The cost is remembered for as long as the holder gets nothing but refusals. After 0.9 s it no longer keeps
out a message that is within the floor.

**Cost.** A flooder that turns from costly messages to cheap ones waits up to 0.9 s from its first admitted one for its
whole share.

**Still open.** The flood's first takes come before any bill, and the level swings while that debt is paid. On a busy
machine, the workload's costly takers alone broke `unfair` 0, 9 and 49 times in three runs, against 260 in one before.

**Tests.** `a_flood_of_costly_takes_that_wait_their_turn_does_not_come_back_in_surges` and
`known_issue_the_start_of_a_flood_of_costly_takes_leaves_the_venue_at_its_capacity`, in admission's `cost.rs`.
