# A liquidation gave its account's value as 0

- **Found by:** a review of the known issues, by a model that had not written the code.
- **How it showed:** `liquidated_account_value` was always 0, and so was the `markPx` of a fill whose block has none.
- **Cause:** No block holds the figure, and typed clients drop an event that lacks the field.
- **Fix:** Both are `"NaN"`.
- **Test:** `a_liquidation_gives_no_false_value_of_its_account`.
- **Cost:** A client that parses these fields as exact decimals must allow for it.
