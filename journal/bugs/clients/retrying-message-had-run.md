# A message that had been sent again was still shown as not having run

- **Found by:** an independent test of the TypeScript SDK on real processes, by a model that had not written it.
- **How it showed:** An order rested while its state was `retrying`.
- **Cause:** Nothing changed the state when the next copy left.
- **Fix:** It becomes `sending` then.
- **Test:** "a message that is sent again is no longer retrying".
- **Cost:** Listeners see one more state.
