# One signed `positionTpsl` placed its stop-loss twice

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** With a nonce just over 1 s ahead, one copy had its first exit refused and its second placed. A resend
placed both, and two stops sold.

**Cause.** The second exit names the first as its pair only if that was placed, and a refusal was taken for final. So
copies differed in content, and the later took the key for another request's and moved on to its next.

**Fix.** A refusal is never final, and ends the copy there. A key that is taken is also tried with each form that
release 0.4.0 could have sent.

**Cost.** One more copy when two requests meet in a slot.

**Test.** `an_exit_is_not_placed_while_its_pair_is_only_refused` and
`an_exit_that_the_last_release_placed_alone_is_not_placed_again`, in `crates/roles/hyperliquid/src/tests/copies.rs`.
