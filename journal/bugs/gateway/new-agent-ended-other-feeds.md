# A new agent ended the other agents' feeds of fills, and nobody was told for five minutes

- **Found by:** an independent test that played a firm with several agents, by a model that had not written the code.
- **How it showed:** Four minted keys each followed 301 topics. Once the fourth had started, the first three heard of no fill and got no error.
- **Cause:** At a holder's limit, the minted key with the most gave up its newest subscription, whatever the topic. The SDKs took
  that for a place that a lost connection still held, and tried again in silence for 310 s.
- **Fix:** The newcomer is refused. The rule was there so that agents could not shut their owner out, so the owner's own key now
  has a limit to itself, as it has for queries. The SDKs fail at once unless they have just lost a connection, and then after `patience`.
- **What that would have undone:** [The long wait](../clients/subscriptions-failed-after-a-cut.md) let 600 feeds outlast a cut. Keeping
  it only for lost connections was not enough, since a client that moves to a gateway which its siblings have filled would still be deaf
  for five minutes. So the gateway frees the place instead: a subscription at the limit replaces its own key's for the same topic, if that
  one's connection has been silent for 5 s. The SDKs ping twice a second.
- **Cost:** A holder can have 2,048 subscriptions, and one agent can take all that its siblings share.
- **Test:** The gateway's `quotas.rs`, and in both SDKs `a_running_subscription_that_the_gateway_ends_for_another_fails_at_once` and
  `a_subscription_waits_at_the_limit_only_for_the_clients_patience`.
