# After a restore, files that could not be read for a moment were judged for good

- **Found by:** a reading of every place that takes a disk's error for permanent, by a model that had not written them.
- **How it showed:** An archive that started during a read error kept undone pieces as its own, and `verify` failed at the fork. One
  that could not read a folder that was set aside never took it back.
- **Cause:** Both judgements take an unreadable file for one that proves nothing, and each was made once.
- **Fix:** A judgement in which a read failed is made again. It stands as it is only once the error has lasted for 30 s.
- **Cost:** After a restore, a bad sector in one of the few pieces that a start reads holds that node's archive up for 30 s.
- **Test:** `a_start_that_cannot_read_undone_pieces_does_not_take_them_for_true`,
  `a_folder_that_was_set_aside_is_taken_back_once_it_can_be_read` and `a_start_after_a_restore_outwaits_a_bad_sector`.
