# After a partition the venue's clock was seconds behind, and honest keys were from the future

**Found by** the simulator, at a seed with two partitions and no wrong clock.

**How it showed.** The new leader's clock was 2 s behind the wall clocks. Cancels were rejected with `KeyInFuture`, and
`status` blamed the clocks.

**Cause.** A primary took any fall of over 1 s in its newest anchor's time for `set-clock`, and started its clock again from
that anchor. The time also falls when a new leader drops anchors that were never committed.

**Fix.** Only an anchor of another epoch sets the clock back.

**Cost.** None.

**Test.** `anchors_that_a_new_leader_drops_take_no_time_with_them`. It fails with the epoch left out of the rule.
