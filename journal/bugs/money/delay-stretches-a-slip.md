# A delay made a slip of 300 ms look a second long, and a sound account was liquidated

**Found by** a reading of the price guard, by a model that had not written it.

**How it showed.** The oracle made two wrong prices and a right one within 300 ms. The last two reached the venue 750 ms late, which is no outage. The mark fell by 30%, and a sound
position was closed. It showed on a venue of real processes too.

**Cause.** The guard measured its second by the blocks in which the prices ran.

**Fix and cost.** See [the price guard](../../price-guard.md).

**Test.** `money::prices::a_delay_on_the_way_does_not_make_a_short_slip_last_a_second`, in the engine's tests.
