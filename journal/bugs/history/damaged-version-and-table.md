# Damage to both a piece's version and its table stopped its node for good

- **Found by:** an independent test of the core, by a model that had not written it.
- **How it showed:** With one bit flipped in each of bytes 7 and 8, the primary exited 78 after every start.
- **Cause:** [The fix for the version byte](damaged-version-stops-a-replica.md) took a file for a later release's
  whenever no checksum passed. Every checksum covers the number of parts, which follows the version.
- **Fix:** Only proof stops a node. A later version must keep the table and XOR each checksum with its version. Any other
  file is damaged and is fetched again, once its bytes have been copied aside. A first try took a table in good order for
  proof, and the simulator soon damaged the version and both parts of a small piece.
- **Cost:** A file `unknown-NAME` that nothing removes.
- **Test:** `damage_to_a_pieces_version_and_table_stops_nothing_and_the_bytes_are_kept`.
