# An empty replica did not find an epoch that 0.5.0 had forced

- **Found by:** an independent test of [planned forced starts](../../planned-forced-starts.md), by a model that had not written them. No release had the bug.
- **How it showed:** A venue that 0.5.0 had once forced was rolled, and not finalized. After a power cut it did not start if it needed an empty disk among its six.
  And an emptied replica that first heard a machine of epoch 0 never joined.
- **Cause:** The cluster file does not name such an epoch, and an empty node followed it only while it traded. One greeting from any other history counted as a past.
- **Fix:** It also follows four primaries of that epoch. A primary has no past until its log is whole.
- **Cost:** Seven remembered greetings, which can go once no venue has such an epoch.
- **Tests:** `a_start_that_an_earlier_release_forced_is_found_only_if_it_trades_or_has_four_primaries`, and the cold start in
  `a_venue_that_the_last_release_restored_and_forced_is_upgraded_while_it_trades`.
