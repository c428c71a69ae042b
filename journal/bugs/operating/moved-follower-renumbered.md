# `init` gave a moved follower the number of a deleted one

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** One edit deleted a plain follower and moved an archive off the same host. The archive got the other's
  number, so the data folder that came with it was not its own.
- **Cause:** A line on a new host took the first free number of its region, whatever else the lines said.
- **Fix:** It first takes that of a line which differs in the host alone. That holds for gateways and their `names` too.
  Where the two old lines said the same, both edits give the same list, so no rule can tell them apart. `init` prints which
  number moved.
- **Cost:** None.
- **Test:** `a_follower_that_moves_keeps_its_number_when_another_is_deleted`, in `crates/formats/config/tests/edits.rs`.
  It failed without the fix.

**Since then** the host list [says which node is which, and which is private](../../numbered-hosts.md). That replaced this fix and its tests,
and closed what it left open.
