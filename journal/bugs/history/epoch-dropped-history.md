# Any new epoch made an archive follower drop its history

- **Found by:** an independent test of storage and recovery, by a model that had not written it.
- **How it showed:** After `set-clock`, a forced start or a restore, the follower moved its folder aside and fetched
  only what the replicas had not discarded. Old blocks and keys were then served nowhere.
- **Cause:** A node that hears of an epoch cannot know what it undid, so it set everything aside, and nothing ever read
  that folder again.
- **Fix:** Once it has caught up, the node compares the folder with the new chain by the headers' hashes, and links back
  all that lies before the fork. If the engine's count of set-backs accounts for every epoch since, nothing was undone,
  and all comes back with no such proof. A survivor of a forced start removes the undone blocks from its archive and its
  index.
  That left a folder aside if no node had the blocks around the fork any more, so the engine's state now also records
  the last block of each epoch.
- **Cost:** Eight bytes of state for each epoch. Those that began under rules 2 are not recorded.
- **Test:** `an_archive_takes_back_what_a_restore_did_not_undo` and the others in the executor's `epochs.rs`.
