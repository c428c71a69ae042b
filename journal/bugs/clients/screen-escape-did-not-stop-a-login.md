# Escape did not stop a login by key file

- **Found by:** an independent test of the trading screen in Chromium, by a model that had not written it.
- **How it showed:** The page changed its account 4 s later.
- **Cause:** Closing the dialog stopped nothing.
- **Fix:** It stops the login before its first grant. After that the keys are stored, and the page keeps its account.
- **Test:** In `intent.spec.ts`: "Escape stops a login…".
- **Cost:** None.
