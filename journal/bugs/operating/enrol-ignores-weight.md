# `enrol` exited 0 although a holder's weight was not the file's

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** A row was enrolled with weight 1, corrected to 10 and enrolled again. The result was "enrolled
before".

**Cause.** Only the payment was compared.

**Fix.** A weight that the file gives is compared with the venue's policy.

**Tests.** `names_and_weights_are_not_guessed`, in `tests/clients/customers.rs`.
