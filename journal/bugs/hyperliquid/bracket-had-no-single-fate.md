# A bracket that failed halfway left its exits, or later filled without them

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** After 429 or an expiry its stops were open. If they were cancelled, a resend filled the entry alone.

**Cause.** Nothing decided for the whole group. The cancels that took exits back carried the request's expiry, and an
exit's first outcome was taken to mean that it still waited.

**Fix.** A bracket that cannot go on gives its entry's key to a void, which ends it for every copy. That and the cancels
do not expire. The entry is sent only once its exits are seen to wait. A later item waits up to 1 s for its share, since
a small share could otherwise never place a bracket.

**Cost.** One query before the entry. A bracket that is withdrawn must be signed again.

**Test.** The three tests of brackets in `crates/roles/hyperliquid/src/tests/copies.rs`.
