# `backup --recent` left out the only snapshot that led to missing records

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** The venue was lost while its store was catching up. After the restore, 216 of 290 withdrawals were not
  listed.
- **Cause:** The copy began at the newest snapshot, though the store's records ended before it.
- **Fix:** It begins at the newest that records lead to. A span's maker also [replays](stored-records-were-not-replayed.md)
  before it takes anything for gone.
- **Cost:** The copy is then longer.
- **Test:** `a_recent_copy_has_a_snapshot_that_leads_to_the_records_which_the_store_lacks`.
