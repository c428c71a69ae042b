# Giving each history its own place in the store

## The problem

A drill and a restore can begin the same epoch, and so use one folder. Nodes told them apart by comparing a block, and a node
with a store holds too few blocks to have one in common. On real processes the two then overwrote each other's fates, and a
backup of the venue held the drill. Each history [already had a tag](rival-histories.md#epochs), but no name in the store did.

## Where a history writes

| option | why not |
|---|---|
| The tag in every name | Needs no agreement. But 0.4.0 numbers attempts from 0, and would not find those files after a step back |
| Read the tags of the pieces that are there | Two histories that reach an empty folder together both take it |
| A claim, written with `If-None-Match` | Some stores refuse the header and others ignore it, which cannot be seen |
| **A claim for each history, then a listing** | Chosen. Of two that claim at once, one at least sees the other. It needs only listings that show earlier writes |

Two nodes of one history may come to different attempts in that race, and so may the nodes of two releases. Readers therefore
join all attempts that have one tag. That also lets a node simply leave an attempt into which 0.4.0, which heeds no claim, has
written a rival's file.

A claim also names the restore's random number, which the cluster file has. So `--dir` now chooses among an epoch's histories,
and refuses a drill while the venue has yet to upload. It cannot choose between two forced starts, or two histories without
claims. Readers then list the paths.

## Folders that are already mixed

Refusing them would leave such a venue with no backup for good. Reading every file's tag takes about eight requests a file, and
a year has some five million. So readers look at both ends of each run of pieces that follow each other end to start, and sort
file by file only if those disagree. A rival's piece amid one run escapes that look. `verify`, `export` and `backup` then fail
on its hashes if it has blocks, and a node checks the tag of all that it reads.

A hash of each piece in the manifest would be stronger than its tag and checksums. But 0.4.0 must be able to read and mend every
span until an upgrade is final, and the tag tells the same cases apart.

## What is left

Epoch 0 has no tag, and nor has a copy of all disks that is started beside the venue without a restore. There the comparison of
blocks stays.

## Drawn drills

`no_drill_changes_what_the_venue_serves_or_backs_up` draws two restores of one epoch from a seed: their backups, who runs
when, restarts, outages of the store amid a turn, and whether the drill's files are deleted afterwards. Each history must then
serve its fates and blocks from the store, on a replica and on a new archive follower, and readers must get its chain. With claims
and the checks of tags taken out, all eight seeds failed. One lost a block, three mixed both histories in one folder, and in the
rest a reader could not tell which was the venue's. Each history has one replica, and ordering is not part of it.
