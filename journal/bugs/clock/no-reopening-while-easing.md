# After `set-clock`, a cold start had no reopening

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** A venue had been set back, had skipped its used times, and ran 24 s ahead. All primaries were down for 8 s.
The blocks' times were under 0.5 s apart, and the first take filled a stale quote.

**Cause.** The leader asked whether its clock was ahead by the figure that `status` complains of, which leaves out a lead that is
on purpose.

**Fix.** While the engine tells the clock to ease, no cold start trusts the wall clocks to measure the outage. That also covers an
outage that has just used the lead up, if the leader's own executor has replayed by the first seal.

**Cost.** In that time a cold start takes up to 1 s longer.

**Tried and undone.** A reopening after every cold start. It would also cover wrong clocks that lag by about the outage's length,
which look just like right ones after a short outage. But the engine reopens by the gap between two blocks, so every quick restart
had to wait until that was 1 s: `a_cold_start_by_all_seven_stalls_nothing` saw 788 ms where `stalled` allows 250. Moving the clock on
instead would add to its lead at each restart, until it was too far ahead to be steered. A full fix needs a seal that says that it
follows a cold start, and a contract that allows a reopening with no gap.

**Since.** [A seal says each outage](../../outage-in-the-seal.md), which is that full fix. The simulator's tests begin
`a_cold_start_reopens`.
