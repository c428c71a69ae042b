# The metrics counted a take that was cut short as admitted

- **Found by:** a review of the known issues, by a model that had not written the code.
- **How it showed:** The promises count it as throttled.
- **Cause:** Only a detail shows the cut, and a gateway dropped details that its client had not asked for.
- **Fix:** It keeps that one, counts the take as throttled, and tells its worker, as for a mass quote that was cut.
- **Test:** `a_take_that_is_cut_counts_as_throttled`.
- **Cost:** None.
