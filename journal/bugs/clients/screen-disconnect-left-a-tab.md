# After Disconnect, another tab still traded the account

- **Found by:** an independent test of the trading screen in Chromium, by a model that had not written it.
- **How it showed:** An order from the other tab rested, 20 s later.
- **Cause:** A tab keeps the keys in memory.
- **Fix:** Disconnect tells every tab by a `BroadcastChannel`.
- **Test:** In `intent.spec.ts`: "Disconnect ends every tab".
- **Cost:** None.
