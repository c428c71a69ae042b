# A key that ran before its time ran again after `set-clock`

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** A venue that was 30 s ahead restarted on right clocks. One gateway had counted the outage, and let in 57
withdrawals with keys 19 s ahead. After `set-clock` their retries were all paid again.

**Cause.** A set-back forgets every key, and spent their times only up to 2 s beyond the clock.

**Fix.** It also spends the times of all keys that it remembers beyond that. And the engine rejects every message whose key
is over 2 s ahead with `KeyInFuture`, where it had rejected only some kinds.

**Cost.** The clock skips those times when it reaches them. A cancel with such a key must be sent again with a right one.

**Test.** `a_key_from_far_ahead_has_no_second_outcome_after_a_set_back`, in the engine's `set_back.rs`. It failed without the fix.
