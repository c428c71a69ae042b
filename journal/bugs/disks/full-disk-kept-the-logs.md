# A nearly full archive with a gap could keep the logs from being pruned

- **Found by:** a lead of an independent test of disk faults, by a model that had not written the archivist.
- **How it showed:** In a test of the executor, a replica that jumped by a snapshot on a nearly full disk reported its gap for good.
  Logs are pruned once four archives cover them, so with four replicas left none would be, though that might make the room.
- **Cause:** A nearly full disk fetched nothing.
- **Fix:** Its primary says where the logs begin, and it fetches the input from there on, and no more.
- **Cost:** That input comes out of the reserve. It is about half the size of the logs that it frees.
- **Test:** `a_nearly_full_disk_fetches_the_input_that_the_logs_wait_for_and_no_more`, and
  `a_nearly_full_archive_is_told_of_a_gap_that_keeps_the_logs` for the primary.
