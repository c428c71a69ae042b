# Blocks stopped for 360 ms when all of a leader's disks hung

- **Who found it:** An independent test of an earlier fix, by a model that had not written it. 0.4.0 has the bug too.
- **How it showed:** The leader's primary and worker hung in their syncs together, as on one disk. No block came for 354 to 376 ms, in
  8 of 8 tries, which breaks `stalled`.
- **Cause:** The stuck worker made the leader hand over, so it stopped proposing. But it named its successor only once its own vote for
  its last anchor was on its disk. So the others had to wait out their suspicion.
- **Fix:** It also names the successor once that anchor is committed. This replaces the same rule for a disk that had hung for 10 s.
- **Test:** `a_leader_all_of_whose_disks_hang_hands_over_in_time` in the simulator, which had a gap of 311 ms.
- **Cost:** A successor can be invited before it has that anchor, if four others and not the leader have stored it.
