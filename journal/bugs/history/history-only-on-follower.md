# After the upgrade, replicas never fetched what only the archive follower held

- **Found by:** an independent test of storage and recovery, by a model that had not written it.
- **How it showed:** Replicas began at block 349 and the follower at 1. Changing the number of workers then dropped
  those blocks from the follower too.
- **Cause:** A node asked only its sources for pieces.
- **Fix:** It also asks the followers that it feeds. A restore keeps what lies before its fork.
- **Cost:** None.
- **Test:** `a_replica_fetches_what_only_its_follower_has`.
