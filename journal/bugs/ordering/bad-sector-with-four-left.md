# With four left, one bad sector stopped the venue until a person came

- **Found by:** an independent test of ordering and recovery, by a model that had not written it.
- **How it showed:** A region was struck out, and one of the last four restarted with a log file that gave EIO. It
  exited at every start.
- **Cause:** A file was given up only on the word of four ready peers or five whole ones, and only three existed.
- **Fix:** Three that can readmit the node are enough. A worker learns of that from its own primary.
- **Cost:** None. Peers that run 0.4.0 cannot say so.
- **Tests:** the node's `three_of_the_last_four_spare_the_logs_of_the_fourth_and_not_of_one_that_is_struck`.
