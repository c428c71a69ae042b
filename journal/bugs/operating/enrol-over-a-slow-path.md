# `operator enrol` could not finish over a slow path

**Found by** a review of the tests that fail by chance, by a model that had not written them.

**How it showed.** With a round trip of 400 ms to the gateway, 300 rows always ended with "no gateway is serving", and so did running
it again. The customers were enrolled, but the operator never got their numbers.

**Cause.** The command began 256 look-ups at once. The client asks 32 at a time, and each one's patience includes its wait for a turn.

**Fix.** It begins 32. The other commands that ask many things at once begin 8 or 16.

**Cost.** None, since the client asked no more than 32 before.

**Test.** `three_hundred_customers_get_their_numbers_over_a_slow_path`.
