# One bankrupt lot in a halted market stopped opening trades in all markets, if many accounts held its other side

**Found by** an independent test of the rules for deficits, by a model that had not written them.

**How it showed.** 450 solvent accounts were short a halted market, and each held 149 others. All 151 markets held back
margin, and rejected takes with `OpenInterest`, until the halt ended.

**Cause.** Working out which markets can be settled had a budget of 65,536 positions, past which none was. Each block
began again, and failed in the same way.

**Fix.** At first the budget was lifted in a halt, which let [one stall every block](halt-stalls-every-block.md). Now
the deficit is [pledged](drift-in-a-halt-drains-cover.md), which reads only the halted market's losers. That market
then settles, and no search is left to fail.

**Cost.** That of pledges.

**Test.** `money::doubt::no_number_of_solvent_accounts_lets_a_halt_hold_back_other_markets`, in the engine's tests.
