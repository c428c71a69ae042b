# A read of the past could miss a block that its client had seen

- **Found by:** a search of simulator seeds (31001260), by a model that had not written the code.
- **How it showed:** Under heavy load, a replica that had just loaded a peer's snapshot gave a page of fills that lacked the newest blocks.
- **Cause:** A replica whose index rests passes reads to another, and names the block that the answer must show. It learnt that block only
  from those that it had run. So until its next one it named the block from before the snapshot, and an indexer that was behind answered at once.
- **Fix:** The snapshot's block counts too.
- **Cost:** None.
- **Test:** `a_read_just_after_a_peers_snapshot_was_loaded_waits_for_an_indexer_that_is_behind_that`.
