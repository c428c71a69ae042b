# After a restore, `backup` and `verify` passed an archive follower that had a gap

- **Found by:** an independent test of the operator's tools on real processes, by a model that had not written them.
- **How it showed:** The follower lacked block 200. Both exited 0, and said that it relied on the store.
- **Cause:** The restore gave it a replica's mark of what the store has. Such a node ignores marks, but the tools believed the file.
- **Fix:** A node that reads no spans removes a mark once it has all that lies before it.
- **Cost:** None. An archive with `archive_from` never has all, and keeps the mark.
- **Test:** `a_node_that_keeps_everything_leaves_nothing_to_the_store_once_it_has_all`.
