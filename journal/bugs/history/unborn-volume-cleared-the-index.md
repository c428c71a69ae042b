# A kill while the index began a volume cleared all volumes

- **Found by:** a reading of the code, by a model that had not written it.
- **How it showed:** Only in a test of the index. An older volume may be alone in listing discarded blocks.
- **Cause:** A folder with no list of files counted as damage.
- **Fix:** One that has no rows either is made anew.
- **Cost:** None.
- **Test:** `a_kill_while_a_volume_is_begun_costs_no_other_its_rows`.
