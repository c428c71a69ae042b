# A worker took every batch, whether or not its disk could

- **Found by:** an independent test of full and failing disks, by a model that had not written the code.
- **How it showed:** One whose primary was down filled its disk to the last byte, and could then never start. One whose disk
  hung grew by 10 MB of memory a second.
- **Cause:** Peers' batches were appended with no bound, and only the primary has a log pruned.
- **Fix:** A worker drops them while 32 MiB wait for its disk, or only two segments are free, and fetches them later. With
  no primary it stops at the reserve. On a tight disk a log keeps few spare files.
- **Cost:** A few comparisons for each batch, and a look at the free room at each trim.
- **Test:** `a_disk_that_hangs_or_is_full_is_given_no_more_of_the_peers_batches`.
