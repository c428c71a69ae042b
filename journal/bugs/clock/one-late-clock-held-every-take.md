# One replica that heard late held every take back, and at 1 s made most of them `late`

**Found by** an independent test of the core, by a model that had not written it. With all that one replica receives
delayed by 1 s, 222 of 321 takes at other gateways were `late`, for as long as the fault lasted.

**Cause.** A replica follows the leader's clock, and adds half their round trip. So this one's was half a second behind.
Its worker's watermarks kept up in height, so it was never absent, and each seal was complete only up to its time.

**Fix.** Under rules 3, a worker whose newest time trails the others' by more than the seal's patience is taken to have a
clock that is behind by that much. The seal still waits for its batches.

**Cost.** A take can pass a cancel at such a worker by the error of that guess. A clock that is behind by less, 122 ms on
`continental`, still delays takes by as much, and they are not `late`.

**Test.** `a_replica_that_hears_late_makes_nothing_late`. The fault is also among the random seeds.
