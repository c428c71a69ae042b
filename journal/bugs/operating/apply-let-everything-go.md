# `apply` let `everything = true` go, and the only copy of old blocks was deleted

**Found by** an independent test of the operator's new tools, by a model that had not written them.

**How it showed.** A venue had `discard_beyond_mb` and `everything`, and no store or archive. Removing `everything` was accepted, and after the restart no disk had the first 620 blocks.

**Cause.** The check compared `discard_beyond_mb` alone.

**Fix.** It compares the limits that are in force.

**Cost.** None.

**Test.** `a_limit_is_judged_against_the_one_in_force_on_the_nodes` in the monitor's tests.
