# Some states were not shown, or outlasted their cause

- **Found by:** an independent test of the trading screen in Chromium, by a model that had not written it.
- **How it showed:** A gone order could still be amended, a halted market looked open, a delisted one had a Buy button, and "-1" was refused for its commas.
- **Cause:** Those views did not read the state.
- **Fix:** They do. A first load says "Connecting", and a doubt ends when the keys that could settle it are revoked.
- **Test:** In `notices.spec.ts`: "an order that is gone…" and "the form's figures…". Those last two changes have no test.
- **Cost:** None.
