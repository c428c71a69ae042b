# A retry's outcome did not name the unlisted symbol

- **Found by:** the project's own live test of the Python SDK, which failed once.
- **How it showed:** `PartlyPriced` had no market.
- **Cause:** By reading, a second copy was answered first. Its details are then asked for by key, and no block has a symbol
  that is not listed.
- **Fix:** The SDK takes the name from its own message.
- **Cost:** None.
- **Test:** `test_a_retrys_details_name_the_symbol_that_is_not_listed`.
