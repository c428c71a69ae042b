# A flood of mass quotes used up the cancels' budget

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** Beside ten flooders of mass quotes, the only holder that cancelled got 164 a second of a guarantee of 900. What
clients had asked for got 48% of the capacity.

**Cause.** Each throttled mass quote became a pull, which was a debt in `cancel`. So the quoters split that class's level, and
it claimed its 45 parts of the capacity for messages that nobody had sent.

**Fix.** A [pull](../../twins-and-pulls.md) uses no share (`PullIsFree`). Workers bound pulls apart, and the throttle of one names `make`.

**Cost.** A heavy flooder has fewer pulls than before, so more of its mass quotes are refused with the old quotes left standing. Pulls
run beyond the capacity, and always in the heavy lane.

**Tests:** admission's `a_flood_of_mass_quotes_leaves_cancels_their_budget_and_wastes_no_capacity`, and the engine's
`pulls_remove_the_old_quotes_and_leave_cancels_their_budget`.
