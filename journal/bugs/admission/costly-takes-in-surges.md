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

The level still swung as a flood began. That was [another bug](bills-made-shares-swing.md).

**Test.** `a_flood_of_costly_takes_that_wait_their_turn_does_not_come_back_in_surges`, in admission's `cost.rs`.
