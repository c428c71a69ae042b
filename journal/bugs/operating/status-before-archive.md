# Replacing machines with `status` green at each step lost the archive

- **Found by:** an independent test of the operator's tools, by a model that had not written it.
- **How it showed:** `status` exited 0 half a second after each replacement, while the new replicas were still fetching
  old blocks. After three steps nobody had them.
- **Cause:** Readiness meant only that the state was current. With `discard_beyond_mb`, a new replica also never fetched
  anything from before its first block.
- **Fix:** `status` names each node that is still fetching blocks, and exits 1. A node with a limit fetches until it is
  nearly reached.
- **Cost:** `status` also exits 1 for a moment after any node has jumped by a snapshot.
- **Test:** The monitor's `a_node_that_is_still_fetching_old_blocks_is_a_problem`, and
  `a_new_replica_fetches_as_much_as_its_limit_lets_it_keep`.
