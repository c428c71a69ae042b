# An interrupted `backup` verified, and `restore` dropped its logs in silence

- **Found by:** an independent test of disks and libraries, by a model that had not written it.
- **How it showed:** A backup that got SIGHUP while it hashed had no manifest. It passed for a bare archive, and 302 of
  1,456 answered messages were undone.
- **Cause:** Only an error emptied the folder.
- **Fix:** A file `unfinished` is made first and removed last. A folder with that, or with logs and no manifest, is
  refused.
- **Cost:** None.
- **Test:** `a_part_of_a_backup_is_refused_and_one_that_cannot_be_run_costs_no_data`.
