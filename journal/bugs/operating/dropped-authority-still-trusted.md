# `status` passed a node that had missed a restart and still trusted a dropped authority

**Cause.** A node reads `ca.pem` and its certificate only as it starts, and no metric covered either.

**Fix.** Each process exports digests of the authorities that it trusts, and of the one that issued its certificate. `status` names each node
that differs from the operator's folder. The second digest is for the step `switch`, which leaves `ca.pem` as it is: a node that missed it
would be cut off at `drop`.

**Test.** `status_names_a_node_that_missed_a_step_in_replacing_the_authority`, which failed without the fix.
