# A debtor could lose what it owed to a friend

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** Just after a halt, a debtor closed against a friend at a bad price. The two kept 86,000 that was due to the
winner who had made up its deficit.

**Cause.** What an account has to give back counted only as initial margin. A closing trade may lose its lots' share of equity
whatever that margin is, and so may a liquidation.

**Fix.** That share leaves out what the account owes, for orders, resting orders and liquidation alike.

**Cost.** A debtor that owes all its equity can close only at no loss against the mark, fee included.

**Test.** `money::pledges::a_debtor_cannot_lose_what_it_owes_to_a_friend`, which was seen to fail without the fix.
