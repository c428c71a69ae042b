# An undone file that could not be read was set aside as an empty one

- **Found by:** a reading of every place that takes a disk's error for permanent, by a model that had not written them.
- **How it showed:** An `undone-snapshot-*` file had 0 bytes. Such files may be the only record of what a restore undid.
- **Cause:** It was set aside by a copy, which took a failed read for no content.
- **Fix:** It is renamed, from its shelf if it is there.
- **Cost:** None.
- **Test:** `an_undone_file_keeps_its_bytes_though_it_cannot_be_read_as_it_is_set_aside`.
