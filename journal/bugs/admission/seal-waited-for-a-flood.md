# The seal that would have ended a flood waited for it

**Found by** the workload `saturated`, and then the simulator.

**How it showed.** In the flood's first second, 146 quiet takes were late.

**Cause.** Seals passed the heavy lanes only while the venue throttled. A flood under the ceiling is not throttled until a seal commits
a lower capacity. That seal waited its whole 200 ms for heavy batches that it could never have, and went out without the takes behind
them. Meanwhile all of the flood was admitted.

**Fix.** While heavy batches still come faster than the executors run them, a seal passes them if it has a figure to commit, or is out of
time. A burst that has ended is waited for as before.

**Cost.** Takes pass the held cancels of a burst that outruns the executors for over 250 ms up to 200 ms sooner.

**Test:** `tenfold::a_flood_under_the_ceiling_makes_nobody_late`, in which 44 were late.
