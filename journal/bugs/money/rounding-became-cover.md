# The fund paid a millionth in a market that had no cover

**Found by** the search for money, once its courses began a second later.

**How it showed.** Three of 2,000 seeds of hedges in a halt ended with the fund one unit short.

**Cause.** A forced fill books a part of a tick as its two sides' fees, each rounded. What one fill left over counted as
cover and was paid out, before the next took it back.

**Fix.** Under rules 5 those fees add nothing to the cover.

**Cost.** None.

The venue could [still lose a few millionths](fills-rounded-up-for-nothing.md).

**Test.** `fixes::money::rounding_is_no_cover` in the engine's tests.
