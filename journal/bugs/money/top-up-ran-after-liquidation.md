# A transfer that added margin ran after the liquidation that it was to prevent

**Found by** an independent test of the venue from outside, by a model that had not written it.

**How it showed.** A top-up and a price were committed in one block, the top-up first. The position was sold. A deposit in its place saved it.

**Cause.** Transfers ran last with withdrawals, so that their source saw the block's losses.

**Fix.** A transfer runs before the liquidations if it can succeed then, and otherwise last as before. It cannot run with the deposits: the block's profit in doubt
is not yet held back there, so a winner could move out what deleveraging was about to take. Running all transfers early would break a close and a transfer that are sent together.

**Cost.** A transfer now comes before the takes and withdrawals of its block, and may use margin that they needed.

**Test.** `money::top_ups`, in the engine's tests.
