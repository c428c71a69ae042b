# The audit took every gap of over 1 s for an outage

**Found by** the short audit, at a load of 300 on 32 cores. Six fills came 617 ms after a gap of 1,649 ms.

**Cause.** The contract's outage is a gap of over 1 s *and* over four round trips, in which delay at four replicas counts. The venue
measures that delay, and the audit knew only the first half of the rule. The blocks around that gap took 1.5 to 2.4 s to reach a
client, and a round trip of 413 ms is enough. Blocks do not show the venue's own figure, so that it was so long is inferred.

**Fix.** The audit takes a round trip to be the longest time that any of the last three blocks needed to reach a client. That is far under
250 ms on an idle machine, so the limit there is still 1 s. Where the audit itself took the quorum away, only blocks that had come before
then count, so that a pause cannot excuse itself. The two plants of an outage now make each block come at once.
