# After a cold start on slow clocks, cancel-alls are rejected while orders run

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** A venue began on clocks 30 s fast, which were then put right. Later all primaries were down for 6 s.
For 56 s, cancel-alls with keys of the gateways' time were rejected as `KeyInFuture`.

**Cause.** The venue's clock resumes from its last block, while gateways that stayed up have counted the outage. The
engine now rejects a cancel-all whose key is over 2 s ahead, so that one cannot bar orders for hours.

**Fix.** Not fixed.

**Tests.** None yet.
