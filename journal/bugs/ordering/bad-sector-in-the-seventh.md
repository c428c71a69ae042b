# Six replicas wait for a seventh that has a bad sector, and it waits for them

- **Found by:** an independent test of the core, by a model that had not written it.
- **How it showed:** Four replicas restarted while three ran on, and one of the four had a bad sector in its primary's log.
  The venue waited for "the seventh replica". No data was lost.
- **Cause:** Six replicas of which three are caught up wait for the seventh, as they do when it is down. It
  [gives up a file only while four others are ready](passing-read-errors-deleted-every-log.md).
- **Fix:** None. Counting peers that are not ready could give up the only copy of a commit, for an error that would have
  passed. Do as `status` says, and restart a primary that is caught up.
- **Test:** `known_issue_a_bad_sector_is_given_up_when_the_other_six_wait_for_it`, of the node.
