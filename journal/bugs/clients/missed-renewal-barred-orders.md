# After one missed renewal, cancel on disconnect barred orders for minutes

- **Found by:** an independent test of the clients, by a model that had not written them.
- **How it showed:** A timeout of 600 s was asked for during an outage of 13 s. Every order was still refused 40 s after it.
- **Cause:** A renewal is tried for 10 s, and the next waited for its turn, a quarter of the timeout later.
- **Fix:** When the last renewal in flight comes to nothing, the next follows within a second, in both SDKs.
- **Cost:** None while renewals succeed.
- **Test:** `a_renewal_that_came_to_nothing_is_followed_before_its_turn`, in both SDKs' scripted tests.
