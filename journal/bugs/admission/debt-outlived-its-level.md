# A debt run up at a high level left its holder without cancels at a low one

**Who found it.** An independent test of the service, by a model that had not written it.

**How it showed.** One of two holders in an overload sent 200 cancels to each of seven gateways at once. Then 39 others
joined, and it got no cancel for 5 s. With the overdraft that was [tried against such bursts](burst-at-every-replica.md)
it was 27 s, and 9 s in a new overload after 10 s of silence.

**Cause.** A debt is kept in messages. Its limit, half a second of the share, was applied only when it grew. It was run
up at about 900 a second, and paid back at 25.

**Fix.** The overdraft is gone. Whenever a holder is judged, its debt is cut to the limit at the present level. That
limit allows for the largest message in the debt, so a large one is still owed in full. That
[was not enough](debt-of-batches-outlives-its-level.md), and a debt now lapses with time instead.

**Cost.** A few operations for each copy in a limited class. A holder keeps what it gained just before the level fell.

**Test.** `a_debt_shrinks_with_the_level`, in admission's `cheats.rs`. It was seen to fail with the overdraft gone and
the debt not yet cut.
