# The estimate was wrong in three cases

- **Found by:** an independent test of the trading screen in Chromium, by a model that had not written it.
- **How it showed:** For an order that rests beyond the mark, against the trader's own orders, and for an order that turns a position round.
- **Cause:** It took the mark to come to every resting order, the whole book for liquidity, and freed margin off the new position's.
- **Fix:** The mark comes only to an order that rests short of it. Own orders are left out, with a warning. Margin counts from the point where the position is closed.
- **Test:** In `notices.spec.ts`: "the form's figures and warnings", and `words.spec.ts`.
- **Cost:** None.
