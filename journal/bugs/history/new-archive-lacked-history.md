# A new archive follower lacked old history while `status` exited 0

- **Found by:** a reading of the runbook, by a model that had not written it.
- **How it showed:** With `discard_beyond_mb` and no store, a new archive got only what its sources kept. The runbook then
  let the operator give up the old archive's disk, which held the only copy of the rest.
- **Cause:** Archives did not link to each other, and `status` asked only whether more could be fetched.
- **Fix:** An archive links to the first three before it, and they fetch from each other. Where replicas discard,
  `status` exits 1 while an archive lacks the first blocks, until the host list accepts that with `archive_from`.
- **Cost:** An archive that was added after blocks had gone needs that setting.
- **Test:** `status_fails_until_a_new_archive_has_what_the_replicas_discarded`.
