# Starting venues stalled the machine that tested them

- **Found by:** CI, which failed now and then.
- **How it showed:** Generators were not ready in time, and takes were rejected as `Reopening`.
- **Cause:** In its first 4 s, each of ten venues wrote 680 MB of zeros and grew to 3.8 GB of memory, to be ready for a burst. The first also
  pinned its executors to cores that the others went on using.
- **Fix:** `--frugal` leaves all three out, and the tests use it. A venue then has 26 MB of files and 1.6 GB of memory after 4 s. Files that
  grow with demand would have helped every venue, but would have slowed a real one's first burst.
- **Cost:** None by default. Tests' logs have segments of 256 KiB, so they reuse files far more often.
- **Test:** None of its own. The demo's test still runs with the reserves, alone.
