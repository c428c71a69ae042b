# Closing a subscription in an outage did not end its loop

- **Found by:** an independent test of the TypeScript SDK on real processes, by a model that had not written it.
- **How it showed:** The `for await` had not ended 15 s later.
- **Cause:** `close` did not wake the wait for a connection. Python cancels that wait, and in Rust the reader drops it.
- **Fix:** It wakes it.
- **Test:** "closing a subscription in an outage ends its loop".
- **Cost:** None.
