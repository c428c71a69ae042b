# A holder that waited as its throttle asked was refused again

- **Found by:** a review of the known issues, by a model that had not written the code.
- **How it showed:** 43 times in 100, on a flooded venue with a capacity of 50 a second.
- **Cause:** The worker and the engine each named the wait until their own verdict would change. The worker passes more than the share, so the engine refused what it then passed. And it had counted that copy, so it refused the next.
- **Fix:** Both ask for at least the time of one message at the share. The engine does so from rules 7 on, since it must refuse under the older ones as their releases did.
- **Test:** `a_holder_that_waits_as_it_is_told_is_admitted`, at three capacities.
- **Cost:** A holder may wait for up to one such time longer than it had to. That is under 1 ms for a share of over 1,000 a second.
