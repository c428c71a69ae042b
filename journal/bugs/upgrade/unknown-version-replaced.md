# A piece of an unknown version was replaced as damaged

- **Found by:** an independent test of disks and libraries, by a model that had not written it.
- **How it showed:** A piece with version 2 was overwritten within 2 s, where the manual says that the node stops and
  deletes nothing.
- **Cause:** `Table::open` gave one error for a wrong magic and a wrong version. The upgrade did the same with the
  tables of 0.1.0.
- **Fix:** The node stops with the file's name when it comes upon it. The store's copy is left alone, and the upgrade
  checks every table before it changes any.
- **Cost:** At first, [damage to that one byte also stopped the node](../history/damaged-version-stops-a-replica.md).
- **Test:** `a_piece_of_an_unknown_version_stops_the_node_and_is_kept`, and the upgrade's
  `a_table_that_no_release_wrote_stops_the_upgrade_with_nothing_changed`.
