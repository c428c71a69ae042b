# `verify` and `backup --from` passed a store that had lost its oldest blocks

- **Found by:** an independent test of the store, by a model that had not written it.
- **How it showed:** With the oldest files gone, as a bucket's rule of expiry would leave it, both exited 0.
- **Cause:** An archive without the genesis snapshot could begin anywhere, since a node's may. A store discards nothing,
  and is now the only copy of the past.
- **Fix:** All of a store must begin at block 1, or at a snapshot of 0.1.0. Otherwise both exit 1, and name its first block.
- **Cost:** They say the same of a venue that discarded blocks before it had a store. `verify --from` and
  `backup --recent` leave the start out.
- **Test:** `a_store_with_damaged_or_lost_files_gives_a_backup_and_never_passes_for_whole`.
