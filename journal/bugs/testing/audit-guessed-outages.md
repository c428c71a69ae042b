# The audit guessed what the venue had called an outage

- **Found by:** a reading of the tests and their history, by a model that had not written them.
- **How it showed:** On a loaded machine its limit of an outage rose to 6 or 10 s, so fills just after one passed. And it called a right reopening
  wrong, if cancels had waited while blocks went on.
- **Cause:** It knew only blocks' times and its own faults, and took its own slowness for the venue's.
- **Fix:** Executors log the figures that such a seal went by. The audit takes the lesser of that limit and its own. It accepts an outage that
  the venue timed only if its clients waited for half as long.
  A plant that finds nothing to spoil is now told from one that is not caught, and gets a longer run.
- **Cost:** A line in each executor's log for each block that follows or falls in an outage.
- **Test:** Five plants in `audit/plants/trading.py`, among them a slow client, a limit that nothing bears out, and an outage that nobody felt.
