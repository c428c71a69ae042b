# With a region lost, one dead worker stopped every shard

- **Found by:** an independent test of ordering and recovery, by a model that had not written it.
- **How it showed:** With four replicas left, one worker of shard 1 was killed under load. No block came until it was
  back, so shard 0's cancels did not run either.
- **Cause:** Three had voted for an anchor with cancels that the fourth could no longer store. Every election included a
  voter, so it was never dropped, and nothing could commit behind it.
- **Fix:** The fourth replica's primary [stands in for its
  worker](../../stranded-batches.md#when-nobody-may-drop-the-anchor): it fetches those batches through its executor,
  logs them and votes.
- **Cost:** None without a fault. The record is one that 0.4.0 reads, but does not hand back to the worker. After a step
  back at that moment, the worker fetches the batch from the other three.
- **Left:** On real processes, all were killed 0.04 to 1.5 s after a primary had stood in. The three other holders were wiped, and that
  primary came back as 0.4.0. In one run of four the venue waited for one batch. It traded once the primary had this release again, and every
  acknowledged message had run. With no step back, four of four traded at once. The released program cannot be changed. To stand in only after
  `finalize` would bring this bug back until then, which takes far less to happen.
- **Tests:** the simulator's `cancels_in_flight_as_a_shard_loses_its_fourth_worker_hold_no_block_up`.
