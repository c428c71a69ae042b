# The capacity stayed low for a second after a passing slowness

- **Who found it:** An independent test of the peak, by a model that had not written the rule.
- **How it showed:** The backlog was gone and the executors ran 1.8 million a second, yet 605,000 messages were refused.
- **Cause:** The speed was a mean over half a second, most of it from the slow time.
- **Fix:** A stage that has caught up, and proves a quarter faster, [forgets the slow time within 40 ms](../../overload.md#the-release-of-the-capacity). The onset is as it was.
- **Test:** `the_figure_passes_the_load_soon_after_executors_that_were_slow_have_caught_up`. It throttled for 720 to 970 ms with no backlog, and now for about 300.
- **Cost:** None known. It has not been run on `peak-hour`.
