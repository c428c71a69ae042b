# Under `restrict`, a flooding agent starved its owner

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** At a limit of 100 a second, 47 of an owner's 50 withdrawals were throttled, though it sent 5 a second.

**Cause.** A restriction was one bucket for the holder, so whoever asked most often got it.

**Fix.** Each key has a bucket too. One that is under its part may overdraw the holder's, as in the ledger.

**Cost.** Workers' reports name the key of each restricted copy, in a form that release 0.4.0 passes over.

**Tests:** admission's `restricted_keys.rs`.
