# After an epoch, a new archive never got the older history that the store held

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** Replicas had discarded the first blocks, and the venue was restored. A new archive follower began at
  block 1772, old keys were `TooOld` there, and `status` exited 0.
- **Cause:** Followers never opened the store, and a replica listed only its own epoch's folder there.
- **Fix:** An archive follower that has the store's keys uses it as a replica does. When the epoch's folder has
  nothing more, a node fetches from the earlier ones, up to where its own chain forked from
  each. It counts as fetching until that search has found nothing.
- **Cost:** A node with a lasting gap lists the earlier folders once an hour, and when its gaps change. Older pieces
  that it fetches are uploaded again, to the new epoch's folder.
- **Test:** `a_new_archive_gets_from_the_store_what_a_restore_did_not_undo`.
