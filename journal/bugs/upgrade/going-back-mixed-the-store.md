# Going back to 4d97630 and upgrading again left abandoned blocks amid the store's

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** `verify` of the store failed for good. `backup --from` exited 0, and after a restore from that
  backup keys that had run were `NeverRan`.
- **Cause:** The older release took the abandoned numbers for stored. Nodes then compared only the newest block, and
  `backup` only the pieces' numbers.
- **Fix:** Every piece that a node reads from the store is compared with its own chain. One that differs is renamed, and
  its neighbours are checked next. At each start a node reads up to 256 pieces among its blocks of older rules, first
  those that the next overlaps. `backup` checks that each piece follows from the one before.
- **Cost:** Up to 1 GiB of reads at each start, while a node has such blocks. In a large store, a stretch whose end
  nothing overlaps is found only by the scrub, by discarding or by `backup`.
- **Test:** `a_start_finds_an_abandoned_upgrade_among_the_blocks_of_rules_2`, and
  `abandoned_blocks_amid_the_stores_are_no_backup_and_are_replaced`.
