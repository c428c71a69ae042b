# One replica's hung archive failed every read of the past at its gateways

- **Found by:** an independent test of disk faults on real processes, by a model that had not written the archivist.
- **How it showed:** Each read of the past, and each look-up of an old key, waited 5 s and failed, though six replicas could answer.
  `status` exited 0, and `/ready` said 200.
- **Cause:** Gateways judge an executor by its blocks, which rightly go on without the archive. Nothing watched the archivist.
- **Fix:** The executor does. Once the archivist has finished no read for 1 s and 16 blocks, the executor says `unavailable` to the reads
  that wait and to new ones, and gateways ask the next replica, as for a gap. After 5 s the node is not ready, and says why.
  A timeout in the gateway would have cost every read that second, and told the operator nothing.
- **Cost:** The first second's reads wait for the rest of it. An audit that takes over 1 s sends other reads elsewhere too.
- **Test:** `a_node_whose_archive_hangs_refuses_reads_promptly_and_is_not_ready`, and `a_stall_of_the_whole_venue_refuses_no_read`.
  `a_slow_disk_costs_trading_nothing_and_the_records_are_made_again_by_replay` demanded that such a node be ready. It now demands that
  it serve the newest block, name its disk, and be ready once that is back.
