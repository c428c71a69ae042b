# `apply` shut out the only archive that had the old blocks

**Found by** an independent test of the operator's new tools, by a model that had not written them.

**How it showed.** It accepted the removal while the archive was restarting, together with the removal of the limit, and together with a new, empty store.

**Cause.** The check took silence for an empty archive, and took settings for proof of where blocks are.

**Fix.** A silent archive is taken to have everything. Its blocks count as kept only if a node that stays says that it has them, on its disk or in a store that
reaches up to its disk, and has no limit now or after the edit. Nodes export the limit that they started with.

**Cost.** Removing a dead archive takes `--lose-history` if nothing else has every block.

**Test.** `an_archive_goes_only_if_its_blocks_are_seen_elsewhere` and the two tests after it, in the monitor's tests.
