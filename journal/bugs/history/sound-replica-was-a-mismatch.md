# `verify` called a sound replica a mismatch, and `export` of one failed now and then

- **Found by:** an independent test of the operator's tools on real processes, by a model that had not written them.
- **How it showed:** Once after a restore, "MISMATCH: block 300 is not in the archive". In 4 of 206 runs, `export` said "No such file".
- **Cause:** There were four, of which tests of the cores showed the first three. A replica that was away fetches nothing before its
  mark, and keeps its older pieces until it has read them back, so it has a gap by design. Its fates can go to the store before their blocks.
  A listing that is made while files come and go can show a gap that never was. And only `verify` began again when a listed file had gone.
- **Fix:** Nothing before the mark is missed, and the tools say that they rely on the store. If the folder has changed, both believe a
  failure only when it comes twice alike.
- **Cost:** A real mismatch in a running node is looked for twice.
- **Tests:** `what_a_returning_replica_leaves_to_the_store_is_no_gap`, `a_replica_with_a_store_verifies_at_any_time` and
  `files_that_come_and_go_while_a_folder_is_read_are_no_gap`.
