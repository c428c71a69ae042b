# The trading page placed an order when Enter was pressed to log in

- **Found by:** a model that tried the page in Chromium.
- **How it showed:** Enter in the secret key placed the order that was in the form, on the new account. Two presses placed two, and holding it
  placed seven.
- **Cause:** All fields are in one form, and it kept its values.
- **Fix:** Enter in the key or the account logs in. An order clears the size, which comes back if nothing was placed.
- **Test:** `enter_logs_in_without_an_order_and_never_repeats_one`, with real key presses.
