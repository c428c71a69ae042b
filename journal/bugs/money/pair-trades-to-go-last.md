# A pair traded with itself to put its part of a deficit on an outsider

**Found by** an independent review of the known issues, by a model that had not written them.

**How it showed.** The pair's winner got a worse entry price from a friend, which cost the two nothing. An outsider then bore the whole deficit, and none without that trade.

**Cause.** Deleveraging went by entry price.

**Fix and cost.** Lots are [dealt in proportion](../../deficits.md#sharing-among-the-winners).

**Test.** `money::sharing`, and the search after every block, in the engine's tests.
