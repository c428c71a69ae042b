# An archive that was cut off counted as having every block

**Found by** an independent test of the operator's new tools, by a model that had not written them.

**How it showed.** It stood at block 63, and the replicas began 300 blocks later. `apply` let the other archive go, and the gap stayed.

**Cause.** The check looked only at where an archive's blocks begin.

**Fix.** A node counts only if it is ready, fetches nothing, has no damage, and a replica still has the block after its last.

**Cost.** None.

**Test.** `an_archive_that_is_behind_or_unwell_stands_in_for_no_other` in the monitor's tests.
