# A fate was `too_old` while the follower that kept it was out of reach

- **Found by:** reading.
- **How it showed:** A gateway whose follower was down gave the executor's `too_old`, which is final. A replica said it too
  after three peers' word, though a linked archive had not answered.
- **Cause:** Silence counted as a denial.
- **Fix:** Both say `unavailable`.
- **Test:** `a_key_is_not_too_old_while_the_follower_that_may_keep_it_is_out_of_reach`,
  `fates_are_not_too_old_while_a_follower_that_may_have_them_is_silent`.
