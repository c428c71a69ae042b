# `backup` never ended, and `finalize` did nothing and exited 0, beside one stray machine

- **Found by:** an independent test of the operator's tools on real processes, by a model that had not written them.
- **How it showed:** One machine of a restore that had been given up booted. `backup` of a healthy replica waited for ever. `finalize` said that
  rules 5 were in effect, while the venue traded under rules 4. `status` gave the others a lag of ten million million blocks.
- **Cause:** Each took the highest figure that any replica gave. So did the alerts on blocks.
- **Fix:** A sample keeps the figures of one history: that in which the most primaries are ready, or else answer. The alerts take the median.
- **Cost:** One more metric, `epoch_tag`. A rival of the same epoch that runs 0.4.0 shows none, and is still believed.
- **Tests:** `machines_of_a_history_that_was_given_up_say_nothing_of_the_venues_height_or_rules`, and a case in `deploy/alerts.test.yml`.
