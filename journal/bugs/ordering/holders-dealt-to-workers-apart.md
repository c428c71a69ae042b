# A change of workers dealt holders to a shard that could certify nothing

- **Found by:** an independent test of ordering and recovery, by a model that had not written it.
- **How it showed:** A venue grew to two shards while the new workers' ports were closed between regions. Half of all
  copies were then `Unavailable`.
- **Cause:** A new worker counted as running once its own primary heard it.
- **Fix:** Until its shard has holders, a worker sends its primary no heartbeat unless it has links to three peers, and
  its status says so. A leader of any release waits for silent workers.
- **Cost:** None.
- **Tests:** the simulator's `a_new_shard_gets_no_holders_until_its_workers_reach_each_other`.
