# After a restore that undid `finalize`, one absent host stopped every gateway

- **Found by:** an independent test of backups and restores, by a model that had not written it.
- **How it showed:** A host that had missed the restore booted with the newer release. Both gateways exited with 78, and
  the host never rejoined.
- **Cause:** Gateways enter a restore's epoch only once it trades, so they took the host's word that their release was
  too old. The host refused older greetings before it read their epoch.
- **Fix:** No node stops at the word of an epoch before its cluster file's restore. A node reads the epoch of a release
  that it shuts out, and follows it by the usual rule.
- **Cost:** None.
- **Tests:** the links' `a_host_that_missed_the_undoing_of_an_upgrade_stops_nobody_and_hears_of_the_restore`.
