# Disks that ran out of inodes stopped the venue with no warning

- **Who found it:** A script that gives each replica 4 GB and 25 inodes.
- **How it showed:** `tidewater_disk_low` stayed 0, the primaries exited together, and nobody could cancel.
- **Cause:** Only free bytes were counted.
- **Fix:** A disk counts as no freer than its share of free inodes.
- **Test:** `a_disk_with_few_inodes_left_is_nearly_full`, and that script.
- **Cost:** `tidewater_disk_free_bytes` can be less than `df` shows.
