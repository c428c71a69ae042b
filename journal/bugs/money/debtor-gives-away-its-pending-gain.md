# A debtor gave away the leg that was about to pay its pledge

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** Its halted short resumed while a fall was pending. It closed at the old mark against a friend, and a pledge of 10,000
never came back.

**Cause.** A closing fill is judged at the pending prices too, but a debt was only taken out of the equity at the marks, which was 0.

**Fix.** Under rules 5 the rest of the debt comes out of the pending gain.

**Cost.** None.

**Test.** `fixes::money::debt_binds_pending_gain` in the engine's tests.
