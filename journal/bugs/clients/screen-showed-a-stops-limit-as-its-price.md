# A stop that had fired showed a price 5% from its fill

- **Who found it:** An independent trial of the screen in Chromium, by a model that had not written it.
- **How it showed:** A take-profit filled at 100.95, and its message said "at 95.95". One that filled in part and waited again said nothing.
- **Cause:** The record holds the order as it ran, whose price is its limit on slippage.
- **Fix:** The message gives the average of the fills before that record, and shows the limit only if the order rests. A partial fill is told too.
- **Test:** "a market stop that has fired shows the price of its fills".
- **Cost:** None.
