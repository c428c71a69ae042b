# A cancel that had run was reported as `Unknown`, with no fault

- **How it showed:** Once in five replays of 90,000 pipelined messages from Python, on a busy machine.
- **Cause:** A cancel of a link also cancels the earlier orders of its chain. Those cancels had one key each. If one was
  throttled until its key's end, or expired, the SDK gave up, and the old order rested. Asking for the fate, as the manual
  advises, then said that the cancel had run.
- **How it was found:** Four replays of 90,000 with no limit showed nothing. With a capacity of 1,000 a second, a replay of
  30,000 gave 12 `FateUnknown`, and the failed cancels of earlier orders had been throttled. The first report
  kept no log, so this is a cause that fits it, and not shown to be the only one.
- **Fix:** Once the cancel has run, both SDKs make the failed ones again under new keys, for the client's patience. Two such
  replays then had four of those failures between them, and no `FateUnknown`.
- **Not chosen:** One `CancelMany` under the caller's key would be atomic, but changes the effect and the fingerprint that a
  retry must match. Sending the caller's cancel last lets its order rest for a round trip longer.
- **Test:** `a_cancel_outlasts_the_failure_of_an_earlier_orders_cancel`, in both SDKs' scripted tests.
