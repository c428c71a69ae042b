# A store that refused a delete kept a damaged snapshot, and could get no more uploads

- **Found by:** an independent comparison of the code with its libraries, by a model that had not written it.
- **How it showed:** On a mock store without `DeleteObjects`, a damaged snapshot stayed, and no alert fired.
- **Cause:** `object_store` sends even one delete as a bulk request. A failed delete ended the turn, and the check for
  abandoned pieces comes first in every turn. Nothing counted the store's damage.
- **Fix:** Deletes go one at a time. One that fails is counted, the file is taken as lacking, and the turn goes on. It is not
  tried again blindly, since another node may have put a sound file under that name. An empty `AWS_SESSION_TOKEN`, which
  the same comparison found to be sent, now counts as not set, as do the store's other variables.
- **Cost:** None.
- **Test:** `a_store_that_refuses_deletes_has_its_damaged_snapshot_written_over_and_that_is_counted`, and
  `abandoned_blocks_that_the_store_will_not_delete_stop_no_upload`.
