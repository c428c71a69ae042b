# While the store was down, a new archive counted as whole

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** `status` exited 0, and keys that only the store had were `TooOld`.
- **Cause:** A store whose last call had failed counted as having nothing, so the peers' denials were final.
- **Fix:** It may have a gap's blocks until a listing shows otherwise. Replays go on meanwhile. A failed upload no longer
  keeps a node from reading earlier epochs' folders.
- **Cost:** A node with a lasting gap that starts while the store is down fails `status` and `backup` until it is back.
- **Test:** `a_node_is_still_fetching_while_the_store_that_may_have_its_gap_is_down`.
