# Gateways never followed a restore that undid a start on fast clocks

- **Found by:** an independent test of recovery, by a model that had not written it.
- **How it showed:** A restore on clocks 3 minutes ahead was made again on right ones. No gateway followed, even after a
  restart.
- **Cause:** [Their epoch's date](four-strays-took-over.md) was later than the new one's, and counted as wrong only if it
  was over 5 minutes in the future.
- **Fix:** A node without commits disregards any date that has yet to come. That left a gateway which first heard the new epoch after
  the wrong date had passed. So it also follows a history that trades once all seven replicas greet it from there: its own has none left.
- **Cost:** A gateway whose clock is slow by more than its epoch's age follows strays that trade. One that is
  late waits for the seventh replica, or for a person.
- **Tests:** the simulator's `gateways_follow_a_restore_from_an_epoch_that_began_on_clocks_three_minutes_ahead` and
  `a_gateway_follows_that_restore_though_it_was_down_until_the_wrong_date_had_passed`, and
  `a_gateway_leaves_a_later_date_only_for_a_history_that_trades_and_has_every_replica`.
