# The crash's story gave the worst fill as the price

- **Found by:** an independent test of the trading screen in Chromium, by a model that had not written it.
- **How it showed:** It also left out the penalty.
- **Cause:** It read one fill.
- **Fix:** It gives the average of all, and their fees.
- **Test:** `crash.spec.ts`.
- **Cost:** None.
