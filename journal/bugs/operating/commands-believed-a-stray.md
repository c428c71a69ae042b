# `backup` never ended, and `finalize` did nothing and exited 0, beside one stray machine

- **Found by:** an independent test of the operator's tools on real processes, by a model that had not written them.
- **How it showed:** One machine of a restore that had been given up booted. `backup` of a healthy replica waited for ever. `finalize` said that
  rules 5 were in effect, while the venue traded under rules 4. `status` gave the others a lag of ten million million blocks.
- **Cause:** Each took the highest figure that any replica gave. So did the alerts on blocks.
- **Fix:** A sample keeps the figures of one history: that in which four primaries are caught up. The alerts take the median.
  At first it fell back on the history in which most answered. An independent test, by a model, showed that four empty replicas then hid three survivors.
- **Cost:** One more metric, `epoch_tag`. A rival of the same epoch that runs 0.4.0 shows none, and is still believed. So is a
  stray while the venue has no quorum.
- **Tests:** `machines_of_a_history_that_was_given_up_say_nothing_of_the_venues_height_or_rules`,
  `three_survivors_are_not_taken_for_strays_beside_four_that_do_not_trade`, and a case in `deploy/alerts.test.yml`.
