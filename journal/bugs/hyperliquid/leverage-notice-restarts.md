# A second change of leverage put off the first cut's maintenance margin

**Found by** an independent test of the engine, by a model that had not written it, from reading the code.

**How it showed.** Leverage was cut from 10 to 5, and half an hour later set to 2, or to 8. An hour after the cut,
maintenance margin was still that of 10.

**Cause.** A market kept one old leverage and one time, which every change began again.

**Fix.** Under rules 3 each leverage has its own notice, so maintenance margin follows the highest of the last hour.

**Cost.** None.

**Test.** `money::a_later_change_of_leverage_does_not_put_off_a_cut` in the engine's tests.
