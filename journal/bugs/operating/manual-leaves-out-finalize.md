# The manual's upgrade from before 0.4.0 left a venue on rules 4

**Found by** an independent test of the upgrade, by a model that had not written it.

**How it showed.** After its steps, `status` still asked for `finalize`.

**Cause.** The last step was that of 0.4.0. A start goes only as far as rules 4.

**Fix.** The steps end with `finalize`.

**Test.** None: only the manual changed.

**Cost.** None.
