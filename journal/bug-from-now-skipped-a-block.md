# A subscription "from now" that began in an outage skipped a block of fills

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** An account that was read after the call, plus the feed's fills, did not give the position.
- **Cause:** Such a subscription passed over blocks whose time was before the call. But a block that is being ordered when
  the quorum is lost is sealed after the outage, with its old time.
- **Fix:** Both SDKs deliver every block from the cursor on, and the call returns only once a block has been sealed after it
  began. The blocks that the outage held up come before that one, so a later read has them.
- **Cost:** The call [waits through an outage](bug-watch-from-now-replayed-the-past.md). To fail it would break programs that
  start in one.
- **Test:** `a_subscription_that_begins_in_an_outage_…`, in both SDKs' scripted tests.
