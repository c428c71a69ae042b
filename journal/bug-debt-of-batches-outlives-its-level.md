# A debt run up by batches leaves its holder without cancels

**Found by** an independent test of the fixes to admission, by a model that had not written them.

**How it shows.** A holder sends 100 cancels in one message to each of seven gateways, and 39 others then join the overload. It
gets no cancels for 20 s, while they get 25 a second.

**Cause.** [The limit on a debt](bug-debt-outlived-its-level.md) allows for seven of the holder's largest message at any level.

**Open, with no attempt yet.**

**Test.** `known_issue_a_debt_of_batches_shrinks_with_the_level`.
