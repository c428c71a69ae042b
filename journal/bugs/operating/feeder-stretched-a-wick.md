# `tidewater oracle` stretched a wick of half a second, and a sound account was liquidated

**Found by** an independent test of the operator's new tools, by a model that had not written them.

**How it showed.** All sources were 8% low for 0.55 s, and then slow, refusing or too wide for 2 s. The low price became the mark.

**Cause.** The last reading was sent every 250 ms under a key of that moment. The venue counts its second by the keys, so one reading
confirmed itself.

**Fix.** A price is dated by the newest readings that are enough to agree on it, and is sent only if that date has moved on. That alone
is not enough, since two readings 0.5 s apart may arrive 2 s apart. So the oracle remembers each price that it has replaced until
the sources have been read a second later, and withholds a price while the venue would have forgotten one that lies far outside those that it still knows.
My first rule compared the forgotten price with the new one alone, and a test showed that it held back the first price of a real jump.

Dating the key by the reading was not chosen. One message has many markets, and a slow answer has no one date: the first
far price must be dated late, and the one that confirms it early. Withholding every price until it is proven, far or not, would leave
gaps of 1.5 s in a calm market. Both fell on reasoning.

**Cost.** A market is priced twice a second by default, and no longer four times. The mark follows a real jump after 1.5 s, and no longer after 1 s.
Slow answers can still stretch an error of under a twentieth of the maintenance rate.

**Test.** `a_price_that_is_wrong_for_under_a_second_never_acts` and `it_is_as_old_as_the_readings_that_agree_on_it` in the oracle's tests.
