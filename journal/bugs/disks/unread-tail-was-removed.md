# A start removed the newest input if it could not read it

- **Found by:** a reading of every place that takes a disk's error for permanent, by a model that had not written them.
- **How it showed:** A follower that had outlived the replicas restarted during a read error. A restore from it then went on from block
  85, where it had held 285.
- **Cause:** A start removed every `tail-*` file, whether or not it had become a piece.
- **Fix:** Such a file stays until pieces have its blocks, the node has passed them, or an epoch undoes them.
- **Cost:** None.
- **Test:** `the_newest_input_outlives_a_start_that_could_not_read_it`.
