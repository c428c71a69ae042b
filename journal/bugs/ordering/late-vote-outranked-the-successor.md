# On slow disks, a vote for a dead leader's anchor cost a second election

- **Found by:** the simulator, once a change in the logs had moved its draws.
- **How it showed:** With every sync 30 ms slower the leader was killed. Its first successor lost, and no block came for
  327 ms.
- **Cause:** A vote waits for a worker's sync. So replicas cast more of them after their suspicions had said which was
  their last, and outranked the successor that those had chosen.
- **Fix:** A replica casts no vote while it has no link to its leader.
- **Cost:** An anchor that a leader wrote in its last milliseconds is more often dropped, and its batches proposed
  again.
- **Tests:** seed 80 of `a_takeover_on_slow_disks_keeps_every_promise`.
