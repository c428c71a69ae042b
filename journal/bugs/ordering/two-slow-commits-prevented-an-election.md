# After an outage that ended in two steps, four sound replicas elected nobody for 8.5 s

- **Found by:** an independent test of ordering and recovery, by a model that had not written it.
- **How it showed:** With four left, two primaries froze and woke in turn, and the leader stepped down. All four then
  heard each other, and no block came for five times the first stall.
- **Cause:** Two slow commits in a row pass for the usual time, and only a commit corrects that. Replicas took that time
  for their links' too, and so disbelieved the leader's own word that it had stepped down.
- **Fix:** How long a leader's word or silence is doubted now follows only from measured links and syncs, which every
  heartbeat corrects. Commits still set how long the next is waited for.
- **Cost:** None.
- **Tests:** the scripted `the_last_four_freeze_and_wake_in_steps`.
