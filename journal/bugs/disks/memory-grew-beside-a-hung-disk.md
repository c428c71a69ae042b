# Memory still grew without end beside a hung disk

- **Found by:** second runs, on real processes, of the tests of [a hung primary](hung-writes-went-unseen.md) and
  [a hung worker](../history/worker-took-every-batch.md).
- **How it showed:** At 40,000 messages a second, a primary grew by 3 MB a second until its cache of batches was full, and then by 0.7. A worker
  that was a gateway's home grew by 1.1. One that was not stayed flat.
- **Cause:** Four other disks commit a replica's anchors and its own batches. So nothing held them back, and they waited in memory for its log.
  A leader whose disk hung led on.
- **Fix:** After 10 s a primary takes no more anchors, and fetches them afterwards. A leader hands over. A worker refuses gateways once 64 MiB wait
  for its disk. In a run of 180 s the primary stayed at 548 MB from 110 s on, and the worker stopped at 282. Both were ready 1 s after their disks.
  At first that hand-over stopped blocks for 350 ms, as an independent test, by a model, found: a leader named its successor only once its own vote was synced.
- **Cost:** Such a replica's executor and workers stop serving after those 10 s, so its gateways move. With one gateway, its clients then saw no block for
  about 290 ms, as they do when that primary is paused, and two seals lay 205 ms apart. A comparison for each submission and vertex.
- **Left:** A worker still notes its floors in the log, about a kilobyte for each snapshot. If an archive hangs while the log's disk works, the
  primary votes on, and keeps its anchors until the next snapshot ([since mended](anchors-gathered-beside-a-hung-archive.md)).
  If a leader's workers hang with it, it hands over before its disk counts as hung, which is [another bug](../ordering/hung-leader-named-no-successor.md).
- **Tests:** `a_primary_whose_writes_hang_stops_gathering_anchors_and_catches_up_afterwards`,
  `a_worker_whose_disk_hangs_takes_only_so_much_from_gateways`, and the simulator's `a_leader_whose_disk_hangs_hands_over_and_catches_up_afterwards`.
