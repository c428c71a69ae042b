# A replaced key logged in at a gateway that had just woken from a freeze

**Found by** an independent test of the core, by a model that had not written it, in 1 of 15 tries. The gateway and its
replica had been frozen for 12 s. The connection was closed 10 ms later.

**Cause.** A login counted whenever blocks were coming, and a replica that wakes has old ones to publish.

**Fix.** The executor's answer must be as of a recent block, by the rule that queries follow.

**Cost.** Logins wait while the executor in use is over a second behind.

**Test.** `an_old_answer_of_the_executor_in_use_logs_nobody_in`.
