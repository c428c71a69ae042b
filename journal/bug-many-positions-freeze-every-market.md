# One bankrupt lot in a halted market stopped opening trades in all markets, if many accounts held its other side

**Found by** an independent test of the rules for deficits, by a model that had not written them.

**How it showed.** 450 solvent accounts were short a halted market, and each held 149 others. All 151 markets held back
margin, and rejected takes with `OpenInterest`, until the halt ended.

**Cause.** Working out which markets can be settled had a budget of 65,536 positions, past which none was. Each block
began again, and failed in the same way.

**Fix.** The budget applies only while liquidation is behind, which passes by itself.

**Cost.** While a halted or stale market holds a bankrupt account, each block reads the positions of all accounts whose
triggers depend on profit there. That work has no bound but their number.

**Test.** `money::doubt::no_number_of_solvent_accounts_lets_a_halt_hold_back_other_markets`, in the engine's tests.
