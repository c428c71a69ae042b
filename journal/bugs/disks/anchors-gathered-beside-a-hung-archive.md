# A primary gathered anchors without end while its archive hung

- **Found by:** the work on [a hung log](memory-grew-beside-a-hung-disk.md), which left this case open.
- **How it showed:** The primary voted on, and kept every anchor, about 0.7 MB a second. Its workers kept every batch on their disks.
- **Cause:** A replica drops only what its own snapshot covers, and nothing stopped one that stored no snapshot.
- **Fix:** After 250,000 anchors with no snapshot it takes no more, and stops leading. It asks its executor for a snapshot, which may be a peer's, and then catches up.
- **Cost:** Such a replica stops voting after about four minutes, at the quickest pace.
- **Left:** It stops only while four others have stored snapshots. With more than three hung archives every primary still grows. Stopping them all could not be undone, since a snapshot
  is taken at a seal, and no seal would come.
- **Tests:** `a_primary_whose_archive_hangs_stops_gathering_anchors_and_catches_up_afterwards`, the one after it, and the simulator's
  `a_primary_whose_archive_hangs_gathers_only_so_many_anchors_and_catches_up_afterwards`.
