# A snapshot that took two intervals to download was begun again for ever

- **Found by:** an independent test of slow links, by a model that had not written it.
- **How it showed:** A new replica received 290 MB of a 59.6 MB snapshot in 300 s, and was not ready.
- **Cause:** The lender pruned the file, and the logs after it. Pieces had the same flaw.
- **Fix:** See [transfers](../../the-archivist.md#transfers).
- **Test:** `a_replica_on_a_slow_link_catches_up_although_snapshots_and_logs_are_gone_meanwhile`, and the others in its file.
