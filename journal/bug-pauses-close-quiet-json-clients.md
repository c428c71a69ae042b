# A gateway that is paused again and again closes its quiet JSON clients as `busy:`

**Found by** an independent test of admission, by a model that had not written it. With pauses of 0.6 s that were 40 ms
apart, 10 of 16 quiet WebSockets were closed. One long pause closes none.

**Cause.** `Lag` takes a pause of the process for a queue, and keeps that figure for 50 ms.

**Still open**, with no test, since `Lag` reads the real clock.
