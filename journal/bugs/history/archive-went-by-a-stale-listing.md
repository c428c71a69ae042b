# `status` exited 0 while an archive follower lacked blocks

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** A follower that came back by a snapshot fetched nothing for over a minute.
- **Cause:** It went by a listing from before it froze. And `status` looked at archives only where replicas discard.
- **Fix:** The store is listed anew before a gap counts as not there. `status` looks at archives wherever there is a store.
- **Cost:** A listing whenever the gaps that nobody can fill change.
- **Test:** `an_archive_that_wakes_after_blocks_have_left_the_disks_fetches_them_from_the_store`.
