# `restore` exited before its marks were on the disk

- **Who found it:** An independent test of the operator's tools, by a model that had not written them.
- **How it showed:** A power cut just after `restore` had exited 0 could bring back the old `stored-` and `survivor-` files in
  `marks/`, beside the new epoch's.
- **Cause:** The folder was synced after the epoch's mark, and the others were changed after that. The change of the files' owner
  was not synced either.
- **Fix:** Both are synced before the command ends.
- **Test:** `a_restore_syncs_every_name_that_it_leaves`.
- **Cost:** A few more syncs in `restore`.
