# A time that was NaN disarmed the switch

- **Found by:** an independent test of the packed TypeScript SDK, by a model that had not written it.
- **How it showed:** A `dead_man` whose time was `NaN` passed the type checker, was answered `done`, and disarmed every switch of the key. A grant with such
  an expiry never expired. The same test saw `executeAll` throw at a malformed action after it had sent earlier ones, so that an order rested under a key that nobody had.
- **Cause:** `JSON.stringify` writes `NaN` and `Infinity` as `null`, and the API gives `null` a meaning.
- **Fix:** Encoding throws if it would write a `null` that the caller did not give. `executeAll` gives a malformed action the fate `Refused`, and goes on.
- **Cost:** One search of each message's text, and a second encoding of those that hold a `null`.
- **Python** had the first mistake too, for a float in a field that is typed as `int`. It now raises `ValueError`.
- **Test:** "a number that JSON would turn into null is refused" and "a malformed message among many is refused". Both failed before the fix, as did Python's version of the first.
