# Workers whose turns were long never raised a level again

**Found by** the script of [late workers](late-workers-wore-the-capacity-down.md), run again on a loaded host. Release 0.4.0 has the same rule.

**How it showed.** The capacity was back at 1,000,000 a second, and the venue went on admitting the 500,000 of its lowest figure. The leader then took
that for its speed, so the next cut began from there.

**Cause.** After a wait of over 50 ms in an overload, a worker raises no level for 100 ms, since a pause empties its windows. When every turn took that long, the 100 ms never ended.

**Fix.** Only the first long wait does that. Those that follow at once [keep their windows](full-workers-saw-no-demand.md).

**Cost.** A worker that is paused twice in a row may pass more of a flood, which the engine then refuses.

**Test:** `workers_whose_turns_are_long_follow_a_capacity_that_rises`, in which 103,800 of 200,000 passed. With this fix and that for changes of leader, the script
was right in eight runs of eight on a loaded host, four of them with forced changes.
