# After a power cut, executors answered from before outcomes that they had given

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** With workers started 5 s after their primaries, a connection saw its withdrawal as `Unseen`, and its old balance.

**Cause.** An executor served once its primary had caught up and it was within 50 anchors of the newest. On a quiet venue that is 4 s, and it
may lack the batches to go further.

**Fix.** The primary lets it serve only once it has run the anchor that readmits the replica, which comes after all that the last run answered.

**Cost.** None to speak of: at most 50 more anchors are run before the first answer.

**Test.** `a_venue_whose_workers_start_late_answers_nothing_from_the_past_and_sees_the_outage`.
