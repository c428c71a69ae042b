# No fill or withdrawal could be read above 300,000 messages a second

**Cause.** The index stood still above a fixed rate, whatever CPU was free, and on followers too.

**Fix.** The rate is gone, and only a node's own backlog puts work off. See [cheaper-history](../../cheaper-history.md).

**Test.** `under_heavy_load_every_read_of_the_past_is_answered`.
