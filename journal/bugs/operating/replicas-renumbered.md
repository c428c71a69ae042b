# Editing the host list renumbered the replicas, and an empty venue began in the old one's place

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** An operator deleted a dead replica's line and added its successor at the end. `init` moved all seven,
the healthy processes exited, and under their new names they found no data. They began a new venue at block 1, with
`status` green.

**Cause.** Replicas were numbered by their place in the list, and nothing counted how many an edit shut out.

**Fix.** Each line takes the number of the most alike replica in the old cluster file: by host, then workers' hosts,
region and place. `init` refuses an edit that leaves a shard fewer than four replicas, unless `--stopped` is given. If
no primary is on its first machine any more, empty disks are never a new venue.

**Cost.** A venue that has never run needs `--stopped` to change over three hosts, and a new folder to change all seven.

**Tests.** `replicas_keep_their_numbers_wherever_they_stand_in_the_list` and
`an_edit_that_would_stop_the_venue_is_refused_and_writes_nothing`, in `crates/formats/config/tests/edits.rs`.

**Since then** the host list [says which node is which, and which is private](../../numbered-hosts.md). That replaced this fix and its tests,
and closed what it left open.
