# Replicas gave records up while the venue went on admitting all that it was offered

- **Found by:** an independent study of `peak-hour` and `sustained`, by a model that had not written the code.
- **How it showed:** All seven replicas gave up the same 11 blocks. Nobody could read them for most of a minute, and `bench` reached no verdict.
- **Cause:** Admission heard of an archive only once it lacked a gigabyte of input, and its executor stopped. Records were given up at half of that, and did not count.
  A [snapshot that held the input up](../../snapshots-and-the-archive.md) was the usual trigger, and had been mended already.
- **Fix:** From 512 MiB on, an archive's backlog counts as one of replication, so [the venue admits less](../../lighter-archives.md#slowing-down-first) once four replicas have one. Records are given up at 1 GiB.
- **Cost:** An overloaded replica may hold 512 MiB more. A load that the archives cannot carry is now throttled.
- **Left:** The venue is cut to no less than 25,000 messages a second for this. Archives that are slower still give records up.
- **Tests:** `an_archive_that_falls_behind_asks_for_less_load_well_before_it_gives_records_up` and `an_archive_that_is_behind_is_a_backlog_of_replication`.
