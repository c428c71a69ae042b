# On a busy venue `historicalOrders` silently lacked orders

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** It had 378 of the last 700.

**Cause.** A page ends after 1 MiB of blocks, and reading ended after 256 pages.

**Fix.** It reads as many pages as the rows need.

**Cost.** Up to 2,000 queries for one answer.

**Test.** `the_newest_rows_are_all_read_though_each_page_has_one`, in `crates/roles/hyperliquid/src/tests/reads.rs`.
