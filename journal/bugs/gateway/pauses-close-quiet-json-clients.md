# A gateway that is paused again and again closes its quiet JSON clients as `busy:`

**Found by** an independent test of admission, by a model that had not written it. With pauses of 0.6 s that were 40 ms
apart, 10 of 16 quiet WebSockets were closed. One long pause closes none.

**Cause.** `Lag` timed a sleep of 50 ms, which nearly every pause hit, and kept that figure for the next 50 ms. So a
pause looked like a queue for the API's threads.

**Fix.** It times a sleep of 1 ms, and repeats one that was late at once. A queue delays the next as well, and a pause
does not.

**Cost.** Twenty more timers a second.

**Test.** `pauses_are_no_lag_however_they_are_spaced`, in `lag.rs`. It was seen to fail without the fix.
