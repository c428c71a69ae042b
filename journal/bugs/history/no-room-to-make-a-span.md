# Nearly full disks had no room to make the span that would free them

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** Trading did not resume when the store came back, and a primary could exit with ENOSPC.
- **Cause:** A span's rows were sorted in scratch files that nothing bounded.
- **Fix:** Scratch files stay out of the reserve. The sort then spills into the store, and the cache shrinks to 32 MiB of
  memory.
- **Cost:** Such a span takes three requests for each 256 KiB of rows.
- **Test:** `a_nearly_full_disk_makes_and_reads_spans_without_scratch_files`.
