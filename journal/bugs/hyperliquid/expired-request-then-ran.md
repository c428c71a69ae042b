# A resent request was told that it had expired, and then ran

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** During a stall of 0.7 s, the first copy of a cancel or modify ran after the second was told so.

**Cause.** A key that had not been seen yet was taken for one that never runs.

**Fix.** An expired copy first takes the key with a message that does nothing. If the first copy has it, it gets that
one's outcome.

**Cost.** An expired item uses one message of the cancel budget, and waits for a commit.

**Test.** `every_copy_of_a_request_that_expires_gets_one_answer`, in the Hyperliquid crate.
