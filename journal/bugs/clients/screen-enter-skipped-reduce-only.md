# Enter on Reduce only sent the order without it

- **Found by:** an independent test of the trading screen in Chromium, by a model that had not written it.
- **How it showed:** The order could open a position.
- **Cause:** A browser submits a form at Enter on a checkbox.
- **Fix:** Enter ticks the box.
- **Test:** In `intent.spec.ts`: "Enter ticks Reduce only…".
- **Cost:** None.
