# Every new fix changed rules 6

**Found by** an independent review of 0.6.0's design, by a model that had not written it.

**How it showed.** It never reached a venue. The work that followed 0.6.0 had added three fixes and early orders under rules 6. A node with
them would have made other blocks than a node of 0.6.0 at the first grant, and no test would have noticed.

**Cause.** `Rules::has` ignored its argument, and rules 6 had no recordings, stored folder or pinned hash.

**Fix.** Each fix names the first rules that have it, and the new ones belong to [rules 7](../../opening-rules-7.md).

**Cost.** Those fixes wait for another `finalize`. The repository has 6 MB more of recordings and folders.

**Test.** `rules_6::the_engine_makes_the_blocks_that_release_0_6_0_made` in `crates/core/rules`, and `tests/upgrade/rules_6.rs`.
