# After an outage, a subscription over the limit still waited for ever

- **Who found it:** an independent test of the fixes to the SDKs, by a model that had not written them.
- **How it showed:** A client with 1,024 books opened one more while four primaries were paused. One of them then neither delivered nor failed.
- **Cause:** [The first fix](new-subscription-waited-at-the-limit.md) narrowed when a subscription waits for a lost connection's places. But
  an outage does lose connections, and the wait had no end.
- **Fix:** A new one waits for the client's patience. One that has run waits until any gateway has closed a silent connection, which is 300 s.
- **Cost:** If the new one takes the place of an old one, that is silent for 5 minutes before it fails.
- **Test:** In both SDKs' scripted tests, `a_new_subscription_waits_at_the_limit_only_for_the_clients_patience`.
