# A cold start by six, with three clocks behind, traded unasked after an outage of an hour

- **Found by:** an independent test of the core, by a model that had not written it.
- **How it showed:** The venue resumed an hour behind and said nothing. A take filled a bid 58 minutes after its expiry.
- **Cause:** The clocks allowed any time within that hour, and only the nearest was judged.
- **Fix:** A cold start stays unconfirmed while the clocks in reach allow a time over 5 minutes ahead. It still does not
  leap on the word of three.
- **Cost:** With three of six clocks far ahead, which looks the same, a cold start takes only cancels and exits until
  the seventh comes, they are put right, or the operator runs `set-clock`.
- **Tests:** the clock's `a_cold_start_waits_while_three_of_six_clocks_say_that_the_outage_was_long`.
