# Two accounts worth 53 stopped opening trades in an open market, for as long as another was halted

**Found by** an independent test of the rules for deficits, by a model that had not written them.

**How it showed.** Dee was bankrupt in a halted market. Hal needed his profit there for a loss in a thin market, and held one
lot of a busy one. In the busy market, takes were rejected with `OpenInterest`, and a sound long could not withdraw.

**Cause.** Every market in which Hal had any loss stayed unsettled. The guard against small accounts closed them only if
each of those markets' covers could pay all that they lacked, and it [gave money away](doubt-taken-for-a-deficit.md).

**Fix.** At first the open markets' covers pledged what such an account lacked. That had holes, and now
[Dee's deficit is pledged](drift-in-a-halt-drains-cover.md) in her own market, so Hal's profit is not in doubt.

**Cost.** Pledges are new state, and lower a market's cover while they last.

**Test.** `money::doubt::a_thin_market_does_not_make_a_small_account_hold_back_another`, in the engine's tests.
