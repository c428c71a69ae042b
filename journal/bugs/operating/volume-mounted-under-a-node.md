# A node wrote into a volume that was mounted while it ran

- **Found by:** an independent test of disks and libraries, by a model that had not written it.
- **How it showed:** By reading: `status` advised mounting a missing volume. The running node would then have written
  its empty log over the real one's segments.
- **Cause:** Files are opened by path.
- **Fix:** The disk fails once its folder is another, so the node restarts on the volume. The advice says to stop first.
- **Cost:** One `stat` for each file that is opened for writing.
- **Test:** `nothing_is_written_to_a_folder_that_has_taken_its_place`.
