# A start that could not read the hashes that it had served forgot them

- **Found by:** a reading of every place that takes a disk's error for permanent, by a model that had not written them.
- **How it showed:** A node that restarted during a read error served a block with another hash than before, and did not stop.
- **Cause:** Any failure to read the file `hashes` counted as an empty file, which the node then wrote over.
- **Fix:** The file is read by sectors, and no block is sealed until each has been read or its error has lasted for 30 s.
- **Cost:** A bad sector in that file of 128 KiB holds up one start of that node for 30 s. The file is then written anew.
- **Test:** `so_must_it_if_the_hashes_cannot_be_read_at_first`, and `a_start_outwaits_a_bad_sector_in_the_hashes` for the bound.
