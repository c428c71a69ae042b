# A stall moved flooders' shares of takes to its start

**Found by** runs of `workloads/costly.toml`, and an independent test of admission by a model that had not written it.

**How it showed.** 2 s that ended in a stall admitted up to 123% of the capacity, and those that began in it too little. In virtual time, equal
takers got from 60 to 149% of their part around a stall of 0.8 s.

**Cause.** Flooders' debts ran out while their takes waited, so the level rose to a lone holder's.

**Fix.** Under rules 5 (`FloodKeepsItsClock`), a flooder's payments are [held until its copies of that time come](../../a-flooders-clock.md).

**Cost.** A flooder's take can spend 100 ms of its share, however long blocks are. While takes are being cut, the state has up to 1,024 more small rows.

**Tests:** admission's `stalled_takes.rs` and `no_costly_taker_gets_a_tenth_over_its_part_of_the_capacity_around_a_stall`, and the engine's
`flood_keeps_its_clock.rs`.
