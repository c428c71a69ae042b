# One socket's channels used up its holder's queries

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** With `activeAssetData` of 150 coins, an idle venue sent 50 errors a second, and 429.

**Cause.** Each subscription read at once, and a holder has room for 64 queries.

**Fix.** A link has 48 under way, and more wait for their turn. Its reads of the account also wait if other links have
used the room.

**Cost.** Those reads wait where they failed.

**Test.** `a_link_has_fewer_queries_under_way_than_its_holder_may`, in `crates/roles/hyperliquid/src/tests/reads.rs`.
