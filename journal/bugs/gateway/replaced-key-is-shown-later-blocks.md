# A replaced key was shown its account's later blocks

**Found by** an independent test of the feeds, by a model that had not written them.

**How it showed.** A gateway lost its executors for half a second, while its relay went on sending blocks. A key was
replaced meanwhile. The old key's feed showed the new key's order, and only then came `Goodbye`.

**Cause.** The gateway asked its new executor for the logouts that it had missed, but did not wait for the answer. That
was safe only while the blocks came behind it on the same link, and not from a relay or a follower.

**Fix.** Private feeds wait until the answer has come. An executor with no logout to tell says nothing, and one of 0.4.0
knows no new message. So the question is followed by a login's question about a key that is nobody's, whose answer comes
after the first.

**Cost.** Private feeds pause for one round trip when a gateway changes its executor.

**Test.** `feeds::an_account_is_not_shown_until_a_new_executor_has_said_which_keys_have_ended` in the gateway's tests.
