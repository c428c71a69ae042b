# The page gave up for good in an outage, or without site data

- **Found by:** an independent test of the trading screen in Chromium, by a model that had not written it.
- **How it showed:** `authorise` said that the browser could trade after its dialog had given up. A demo account never opened. With site data forbidden, the page was blank.
- **Cause:** Each step was tried once, and a failure was final.
- **Fix:** They are tried again, and the page does without storage.
- **Test:** In `notices.spec.ts`: the last three.
- **Cost:** None.
