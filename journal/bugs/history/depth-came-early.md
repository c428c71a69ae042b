# A `depth` feed's second update ignored its interval

- **Found by:** an independent test of feeds and queries, by a model that had not written them.
- **How it showed:** At 1,000 ms the first gap was 22 ms.
- **Cause:** A newcomer was given the book, and at once shared the others' next update.
- **Fix:** It joins the others after an interval.
- **Cost:** Its second update may take two intervals.
- **Test:** `a_newcomers_second_update_waits_for_its_own_interval`.
