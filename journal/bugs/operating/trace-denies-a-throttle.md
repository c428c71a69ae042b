# `trace` denied a throttle

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** It said `throttled: no` for 11 of 12 throttled keys after their worker was paused for 3 s, and for 9
of 18 after the venue went from two shards to one.

**Cause.** A worker samples the last whole second, and noted no gap when it woke late. Removed workers were not missed.
By reading, a copy that only a second worker refused was noted nowhere.

**Fix.** A gap of over a second is unknown. Each worker notes how many shards there were, so `trace` knows when a
witness is gone. A refused repeat is noted as a throttle, but adds nothing to the count.

**Cost.** After a step back, 0.4.0 calls the time under this release unknown.

**Test.** `the_seconds_around_a_pause_are_unknown`,
`a_worker_tells_of_refused_repeats_and_of_the_shards_that_there_were` and
`a_copy_that_two_workers_refuse_is_shown_once`.
