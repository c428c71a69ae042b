# The reference model closed a bankrupt account that should wait

**Found by** seed 1,019,373 of the engine against the model.

**How it showed.** The pending prices gave an account 460 in all, of which 476 was on a position that had lost. The engine
waited for them, as the manual says. The model deleveraged it.

**Cause.** To see whether that one position was about to gain, the model also counted the pending losses of the others.

**Fix.** It asks that of the position alone.

**Cost.** None.

**Test.** `a_bankrupt_account_that_waits_for_a_rebound_has_the_models_records`.
