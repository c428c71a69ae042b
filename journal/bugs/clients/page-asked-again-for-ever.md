# The trading page said "may have run" for ever

- **Who found it:** An independent test of the clients, by a model that had not written them.
- **How it showed:** An order had a price between two ticks, and the connection dropped for 2 s. The page was still asking again
  40 s later, with its button disabled.
- **Cause:** A refusal as invalid does not settle a key that is in doubt, and the page never looked the key up.
- **Fix:** It does.
- **Test:** The end of `a_page_lists_and_cancels_orders_and_says_what_went_wrong`.
- **Cost:** One more query, for a key that is in doubt.

That page has since given way to [the trading screen](../../trading-screen.md), whose tests in `sdk/screen/tests` have these cases.
