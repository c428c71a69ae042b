# On slow disks, a segment that was begun too early made messages late

- **Found by:** `a_takeover_on_slow_disks_keeps_every_promise`, seed 26, once other changes had moved its timings. 4 of its first 1,200 seeds broke `late`.
- **How it showed:** With syncs of 300 ms, block 215 was sealed at its deadline, some 40 ms before the cut could cover watermark 213.
- **Cause:** A log that has trimmed more than two files begins a segment to let them go. It did so even just after it had begun another,
  when the next file still had its old header, and then the new header takes a sync of its own. A shard's workers trim together, so their watermarks
  took four syncs to come round, where the deadline allows for three. 0.3.0 has the same rule. The timers, suspected first, were steady in the trace.
- **Fix:** Such a segment waits for the blank file that is on its way. A longer deadline would have used up the room that a takeover needs.
- **Still possible, by reading:** A segment that fills before the next file is blank costs the second sync.
- **Test:** `letting_go_of_a_busy_spells_files_costs_no_group_a_second_write`, which failed. With the fix, the first 680 seeds pass, and those four are among them.
