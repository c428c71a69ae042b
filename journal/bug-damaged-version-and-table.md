# Damage to both a piece's version and its table stopped its node for good

- **Found by:** an independent test of the core, by a model that had not written it.
- **How it showed:** With one bit flipped in each of bytes 7 and 8, the primary exited 78 after every start.
- **Cause:** [The fix for the version byte](bug-damaged-version-stops-a-replica.md) took a file for a later release's
  whenever no checksum passed. Every checksum covers the number of parts, which follows the version.
- **Fix:** A later version must keep the table, so such a file is another release's only if its parts follow the table
  and each other to the file's end. Any other is damaged and is fetched again. Its bytes are first copied aside.
- **Cost:** A file `unknown-NAME` that nothing removes.
- **Test:** `damage_to_a_pieces_version_and_table_stops_nothing_and_the_bytes_are_kept`.
