# `orderStatus` lost a busy account's orders within half a minute

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** After orders in 2,100 blocks, a filled order was `unknownOid`, and a guarded cloid got HTTP 422.

**Cause.** It read the account's orders backwards, gave up after 256 pages, and mostly called that unknown.

**Fix.** A cloid is looked up in the index, and another key's order through its fills. A search that is cut short says
so.

**Cost.** Another key's old order that never filled is still out of reach in a busy account.

**Test.** `an_order_is_found_behind_any_number_of_others_or_the_search_says_that_it_was_cut_short`, in the Hyperliquid
crate.
