# After a short network cut, subscriptions failed for good

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** 176 of 600 ended with `too_many_subscriptions`.
- **Cause:** The dead connection's subscriptions still counted, and the SDKs took the refusal as final.
- **Fix:** A subscription that is resuming tries again, with back-off.
- **Cost:** None.
- **Test:** In both SDKs' scripted tests, `a_subscription_waits_for_the_place_that_its_lost_connection_holds`.
