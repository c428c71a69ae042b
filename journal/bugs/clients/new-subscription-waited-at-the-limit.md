# A new subscription over the limit could wait for ever, and say nothing

- **Who found it:** a model that read the SDKs for why their test of that limit had failed on a loaded machine.
- **How it showed:** Against a scripted gateway. The failure on the loaded machine was not seen again, so it may have had another cause.
- **Cause:** A subscription waits at the limit if a lost connection may still hold its place. Any `unavailable` counted as such a loss,
  although the connection stayed and the gateway had freed the place.
- **Fix:** It counts only if the subscription then goes to another connection.
- **Cost:** None.
- **Test:** In both SDKs' scripted tests, `a_new_subscription_over_the_limit_fails_though_it_was_unavailable_at_first`.
