# A key with a limit of 0 renewed a spent cover

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** The operator had set a cover of 40,000, and a crash drew 10,000, which left 0. A `markets` key then
set 30,000 with no second key, after each of three crashes. The fund ended at 16,875, and not 30,000.

**Cause.** An earlier fix measured the change from the cover with its spent part, which returns only as the fund
receives money. Setting that very sum made all of it available, and counted as 0.

**Fix.** A rise is measured from the unspent part, and a cut from the whole. The greater counts.

**Test.** `renewing_a_spent_cover_counts_in_full` in the engine's tests.

**Cost.** Renewing a cover uses a key's limit, or needs a second key.
