# A cancelled order was still `open` after a link's first requests came together

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** The connection that had been told `success` read the old state.

**Cause.** Each request logged in, and the last login replaced the one that knew of the outcome.

**Fix.** All use the first login that succeeds.

**Cost.** None.

**Test.** `the_first_requests_of_a_link_share_one_channel`, in `crates/roles/hyperliquid/src/tests/reads.rs`.
