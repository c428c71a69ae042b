# A stopped venue followed four strays that traded on 0.4.0

- **Found by:** reasoning about [the fix for four strays](four-strays-took-over.md), and then shown in a test of the rule.
- **How it showed:** A primary that was not trading set its data aside at one greeting from such a history.
- **Cause:** That release gives its epochs no date, and a host that missed its restore must follow it.
- **Fix:** A primary with a past follows an undated history only if all six other replicas are in it, as they are after a restore.
- **Cost:** A host on this release that missed a start which 0.4.0 forced with four or five waits until there are six, one of them is upgraded, or its
  data is moved away.
- **Left:** Six such strays take the seventh. It then has the disk and the greetings of a host that missed a restore, so no rule serves both.
- **Tests:** `a_history_that_has_no_date_takes_a_stopped_primary_only_with_six_replicas_that_trade`. What is left is
  `known_issue_a_stopped_venue_follows_no_six_strays_that_trade_on_the_last_release`, and the cost is
  `known_issue_a_replica_follows_a_start_that_five_forced_on_the_last_release`.
