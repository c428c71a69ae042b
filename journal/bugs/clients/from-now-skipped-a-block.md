# A subscription "from now" that began in an outage skipped a block of fills

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** An account that was read after the call, plus the feed's fills, did not give the position.
- **Cause:** Such a subscription passed over blocks whose time was before the call. But a block that is being ordered when
  the quorum is lost is sealed after the outage, with its old time.
- **Fix:** Both SDKs deliver every block from the cursor on.
- **Cost:** A client cannot tell an outage from a cut of all its gateways. If such a cut outlasts its patience, the first
  blocks are from before the call. Their heights show that, while nothing shows a gap. To fail the call would break
  programs that start in an outage.
- **Test:** `a_subscription_skips_no_block_that_an_outage_has_held_up`, in both SDKs' scripted tests.
