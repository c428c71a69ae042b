# A named key could move two days' limits around midnight

**Found by** the model that wrote the limits, by reasoning.

**How it showed.** In a test, a key paid past its limit within 2 s.

**Cause.** The sum began again at midnight UTC.

**Fix.** Under rules 5 a payment counts for 24 hours from the end of its minute, so a key keeps at most 1,441 sums. What
it paid under rules 4 has no time of day, and counts until the end of the next UTC day.

**Cost.** A limit no longer renews at midnight.

**Test.** `fixes::authority::limit_spans_midnight` in the engine's tests.
