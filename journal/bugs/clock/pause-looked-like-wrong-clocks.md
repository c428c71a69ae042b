# A primary that woke from a pause advised `set-clock`, and stamps ran ahead

- **Found by:** a test of faults under load, and a run of the audit, by models that had not written the code.
- **How it showed:** A primary logged that the venue's clock was 5 s ahead of most replicas', when no clock was wrong. After all
  primaries had been paused, workers gave stamps up to 400 ms ahead.
- **Cause:** Vertices lay unread through the pause. Their wall clocks were taken for fresh, and their round trips for the link's.
- **Fix:** A peer's wall clock is a range, as wide as its vertex's round trip. A round trip that spans this primary's own pause
  adds nothing to the stamp clock.
- **Test:** `a_pause_of_primaries_raises_no_complaint_of_clocks_and_puts_no_stamp_ahead` of the simulator, which without the
  fix finds clocks 0.8 s apart. It never met the stamps, which need the pause to end just as a window of round trips does.
  `stamps_do_not_run_ahead_after_every_primary_was_paused` of the primary scripts that.
