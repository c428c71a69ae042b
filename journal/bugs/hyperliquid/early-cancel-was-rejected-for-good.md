# Before `finalize`, a cancel ahead of the clock was rejected for good

- **Found by:** an independent test of the fixes to the gateway, by a model that had not written them.
- **How it showed:** After a long outage a cancel got `KeyInFuture`, and got it again when it was resent after `set-clock`.
- **Cause:** The gateway let [such a key](../../cancels-ahead-of-the-clock.md) in under rules 4, which made that its outcome.
- **Fix:** The gateway refuses it until rules 5 are required, as 0.4.0 did, so the resend runs.
- **Cost:** None. Until `finalize` such a client still cannot cancel before `set-clock`.
- **Test:** `only_a_links_cancel_may_be_ahead_of_an_unconfirmed_clock_and_only_so_many`.
