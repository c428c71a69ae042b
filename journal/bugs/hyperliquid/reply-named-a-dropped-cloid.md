# A stop was answered with a cloid that it did not have

**Found by** an independent test of an earlier fix, by a model that had not written it. No release had the bug.

**How it showed.** In a group with one cloid, `cancelByCloid` said `success`, and a stop that had been answered with
that cloid then sold the position.

**Cause.** Only one order of such a group keeps the cloid, but the reply echoed it for all.

**Fix.** The reply gives a stop no cloid unless it has it.

**Test.** `a_shared_cloid_is_left_out_only_once_every_gateway_would_and_the_reply_says_so`, in
`crates/roles/hyperliquid`, and `test_an_exit_is_answered_only_with_a_cloid_that_it_has`.

**Cost.** A bot must know such a stop by its oid.
