# A stop for the whole position showed a size that it would not trade

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** After a partial fill it showed 6, though the position had grown to 16.

**Cause.** Its row keeps the last remainder, and the view showed the row.

**Fix.** Once it has filled, the view shows what it would place now.

**Cost.** None.

**Test.** `stops` in the engine's tests.
