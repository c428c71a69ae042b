# A click on the book turned a stop into a stop-limit

- **Found by:** an independent test of the trading screen in Chromium, by a model that had not written it.
- **How it showed:** The cursor was in Trigger price, and Price was filled.
- **Cause:** A click always filled Price.
- **Fix:** It fills the trigger, unless Price had the cursor last.
- **Test:** In `intent.spec.ts`: "a click on the book…".
- **Cost:** None.
