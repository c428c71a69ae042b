# One flipped bit in a piece's version stopped its replica for good

- **Found by:** an independent test of the core, by a model that had not written it.
- **How it showed:** The primary exited 78 whenever it read the piece, until a person removed the file. The simulator
  had met this too, and had been made to remove the file itself.
- **Cause:** [An earlier fix](../upgrade/unknown-version-replaced.md) took any greater version byte for another release's file,
  and no checksum covers that byte. The upgrade did the same with the tables of 0.1.0. The versions of snapshots and
  logs are under a checksum.
- **Fix:** The checksums decide. A file with a part that passes version 1's is read as version 1, and stays as it is.
  Any other of a greater version still stops the node and is kept. The simulator excuses no such stop.
- **Cost:** Later versions must compute other checksums. `verify` does not report a raised version byte alone.
- **Test:** `damage_to_a_pieces_version_stops_nothing` and `a_table_whose_version_is_damaged_is_upgraded_whole`.
