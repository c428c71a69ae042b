# A reference from 0.4.0 vouched for a payment that was never made

**Found by** an independent test of the upgrade, by a model that had not written it.

**How it showed.** Fees were paid out under 0.4.0. After `finalize`, funding insurance with the same amount and
reference got `ReferenceUsed`, which says that this very payment stands.

**Cause.** Rules 4 keep only the amount of such a payment, and a missing purpose was taken for a match.

**Fix.** That case is `ReferenceUnclear`, which points to `operator log`. `ReferenceTaken` would have had a true repeat
paid twice. The words of `ReferenceUsed` no longer say that the payments are the same, since rules 4 do not compare
them.

**Test.** `payments_of_rules_4_still_count_and_vouch_only_for_what_is_known_of_them` in the engine's tests.

**Cost.** The operator must look such a payment up by hand.
