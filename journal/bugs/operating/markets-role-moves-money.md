# The role `markets` moved 98% of a customer's money with no second key

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** A key with a limit of 0 widened the band to 99%, and delisted a market at a fiftieth of its mark.

**Cause.** Only deposits and their like counted toward the limit.

**Fix.** Under rules 5 a delisting counts as the open interest times its price's distance from the mark, and a change of
cover as the difference. Both then go the way of any payment.

**Cost.** Such a key now needs a limit or a second key for those two actions.

**Test.** `fixes::authority::markets_move_money_by_limit` in the engine's tests.
