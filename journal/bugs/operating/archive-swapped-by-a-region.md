# A change of region swapped an archive with a plain follower, which deleted the old blocks

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** One host ran an archive, and a plain follower that was listed above it. `region` was changed on both
  lines. `init` gave the plain one the archive's number, and at its restart it deleted the only copy of the old blocks.
- **Cause:** A line whose region had changed took the first number on its host. Nothing checked an edit by which a number
  lost `archive = true`.
- **Fix:** On one host, being an archive counts before the region, and a gateway's `names` before its home. A plain follower
  on a new host never inherits an archive's number. With `discard_beyond_mb`, `init` refuses an edit in which an archive
  moves, goes or becomes plain while any follower changes its role, unless all that it does is make archives plain. With
  `--stopped` it also refuses to move an archive past a line that stays, as shifted addresses would seem to.
- **Cost:** Such edits take two runs of `init`.
- **Test:** `an_archive_keeps_its_number_when_regions_on_its_host_change` and the two after it, in
  `crates/formats/config/tests/edits.rs`. Each failed without the fix.

**Since then** the host list [says which node is which, and which is private](../../numbered-hosts.md). That replaced this fix and its tests,
and closed what it left open.
