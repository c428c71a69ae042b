# A deposit that was never credited was answered as a repeat

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** A deposit under a reference that another payment had used, or that was reversed, got "that reference
has been used for this already".

**Cause.** The engine asked only whether the reference was known.

**Fix.** Under rules 5 it compares the account, the amount and the reversal, and for a payment with no account the whole
action. A mismatch is `ReferenceTaken`. Payments with no account from before rules 5 can be compared
[only by amount](old-reference-vouches-for-another.md).

**Cost.** None.

**Test.** `fixes::authority::reference_names_its_payment` in the engine's tests. Four older assertions expected the
false answer, and now expect the new one.
