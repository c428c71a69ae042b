# Two accounts worth 53 stopped opening trades in an open market, for as long as another was halted

**Found by** an independent test of the rules for deficits, by a model that had not written them.

**How it showed.** Dee was bankrupt in a halted market. Hal needed his profit there for a loss in a thin market, and held one
lot of a busy one. In the busy market, takes were rejected with `OpenInterest`, and a sound long could not withdraw.

**Cause.** Every market in which Hal had any loss stayed unsettled. The guard against small accounts closed them only if
each of those markets' covers could pay all that they lacked, and it [gave money away](bug-doubt-taken-for-a-deficit.md).

**Fix.** What such an account lacks falls on its greatest losses, and those markets' covers *pledge* it. The markets then
settle. A pledge moves no money. It is paid only towards a deficit at the marks, and lapses once the account can pay.

**Cost.** Pledges are new state, and lower a market's cover while they last. A market whose cover is too small still stays
unsettled, since only its winners could then bear the loss. That is a known issue.

**Test.** The tests of small accounts and pledges in `money::doubt`, in the engine's tests, with
`known_issue_a_halt_holds_back_no_open_market_that_has_no_cover`.
