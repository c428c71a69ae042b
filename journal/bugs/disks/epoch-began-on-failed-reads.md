# A read that failed as an epoch began cost true blocks, or left undone ones counted

- **Found by:** a reading of every place that takes a disk's error for permanent, by a model that had not written them.
- **How it showed:** After a forced start, a survivor's archive lacked blocks before the fork. Another archive kept undone pieces,
  and `verify` failed at its fork.
- **Cause:** The piece across the fork was removed though its true start could not be copied. A header that could not be read
  meant that nothing was undone. And an epoch that came before the shelves were listed ended the survey in one attempt.
- **Fix:** The archivist puts the epoch off, with all that follows it, until the survey has ended and those reads have succeeded,
  or their error has lasted for 30 s. It looks past a damaged piece to the next.
- **Cost:** Meanwhile that node archives nothing and answers no read of the past. It trades until 256 MiB of blocks wait.
- **Test:** `they_leave_it_and_no_others_do_though_reads_fail_as_the_epoch_begins` and
  `nor_does_one_that_meets_another_epoch_before_it_has_listed_its_shelves`.
