# A cancel that had expired ran after a forced start

- **Found by:** an independent test of recovery, by a model that had not written it.
- **How it showed:** The only survivor had lagged by 12 s, and the outage lasted 10 minutes. A cancel that had been told
  `expired` was sent again, and ran.
- **Cause:** [An earlier fix](starts-followed-wrong-clocks.md) made the clock run on from the survivor's last block until
  `set-clock`, and so through times that the undone blocks had used.
- **Fix:** That fix is undone for a forced start, and for a restore without the operator's time. They
  [leap as far as four clocks agree](../../clock-never-goes-back.md#options).
- **Cost:** Four wrong clocks mislead those starts, as in 0.4.0.
- **Test:** the simulator's `a_key_that_expired_while_the_only_survivor_was_away_never_runs_after_a_long_outage`.
