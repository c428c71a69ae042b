# Enter in the list of markets opened `WIF-PERP` for `IF-PERP`

- **Found by:** an independent test of the trading screen in Chromium, by a model that had not written it.
- **How it showed:** The wrong market opened.
- **Cause:** It took the first symbol that contained the text.
- **Fix:** An equal symbol comes first, and then those that begin with the text.
- **Test:** In `intent.spec.ts`: "Enter opens the market…".
- **Cost:** None.
