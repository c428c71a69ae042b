# One wrong oracle of three opened a stale or new market at its own price

- **Who found it:** An independent test of the engine through the binary protocol, by a model that had not written it.
- **How it showed:** After 32 s with no prices, the oracles said 99.99, 70 and 70 in turn. The market opened at 99.99 with the second, and a long withdrew 29,000
  that it had lost. A new market opened near its typed price in the same way.
- **Cause:** Only a price that equalled the mark had to be borne out by prices near each other. Any step towards the others counted as a majority's.
- **Fix:** Under rules 7, a stale market heeds only prices that came after it went stale, and only once they lie near each other. The first half closes a
  second way in: for up to a second after a market goes stale, one oracle's last old price still counted, and sided with the wrong one.
- **Not changed:** An open market still follows two prices that lie far apart, since sound oracles read a slide at different moments.
- **Tests:** `a_minority_between_a_stale_mark_and_the_truth…` tries three to nine oracles in random orders, and `a_price_from_before_a_market_went_stale…`. The reference model has the rule too.
- **Cost:** If one of three oracles is silent and the other two disagree by over half the maintenance rate, a stale market stays closed until they agree.
