# An upgrade in a crash that had partly come back left a debt to the fund, a bystander or the savers

**Found by** an independent test of the rules for deficits, by a model that had not written them.

**How it showed.** Under rules 2, trading was stopped while a mark went 100, 80, 95. A large long was bankrupt, and so was
a short of one lot, through another market. After the upgrade the long was closed at the mark, and the fund paid 29,500.

**Cause.** With a bankrupt account on each side, the first settled value was the further end of the recent marks. Nothing
checked that accounts were solvent there, and the search never upgraded.

**Fix.** The upgrade looks for values at which every account is solvent, in `liquidation/upgrade.rs`. It tries the recent
marks, then those with the last funding, and then any price. The search now upgrades in mid-crash too. Before the fix, 114
of 4,000 seeds left an account insolvent at the first values.

**Cost.** The upgrade reads all accounts three times, or up to 48 in a crash. The search for values is bounded, and
there are none if rules 2 have already let the profit go. It then takes those with the least debt, which falls on the fund's
reserve.

**Test.** `money::search::no_gang_gains_by_an_upgrade_in_a_crash` and
`money::doubt::an_upgrade_after_a_rebound_makes_up_the_deficits_on_both_sides`, in the engine's tests.
