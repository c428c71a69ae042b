# Whom a forced start waits for

This is how 0.5.0 did it. [The operator now names the survivors](planned-forced-starts.md). The part on a seal that never committed still holds.

With fewer than four intact disks in reach, empty replicas make up the number, and all that the absent ones hold is lost. But a survivor
must be stopped to get its flag, so for a while it is absent too. The first rule was to wait for whoever a restarted primary had heard,
and that knowledge was in memory. [Any restart lost it](bugs/ordering/restart-forgot-a-survivor.md), and the procedure is made of restarts.

| option | verdict |
|---|---|
| An empty primary stays a visitor while a survivor is away | Mends only the one restart that the program makes itself |
| The flag must name the lost replicas, or the survivors | It would cover one that has never run. But the released command has no names and must go on working, and an operator who knows of such a survivor can as well start it |
| **Each primary marks whom it hears while the venue stands still** | Chosen. No message changes: a vertex's echo says "heard, longer ago than can be said" |

The marks go when the primary is caught up and commits. One that has run all along begins to mark after 2 s without a commit, so that machines
which fail a moment apart are not awaited. A restart used to be the operator's word that a survivor was gone after all. It is now a
replacement, or deleting a file, neither of which happens by accident. A stale mark, as 0.4.0 would leave, can only make a start wait.

## A survivor that nobody has heard

No rule can wait for it. Take two venues in which replica 0 has the flag, 2 to 4 are empty, and the rest have been silent since the disaster.
In one, replica 1 has burnt. In the other it is sound, and switched off. Every disk and message in reach is the same. The manual promises that the
first starts, so the second does. The flag is the operator's word that the silent are gone.

## A seal that never committed

A leader that is cut off may seal a block which the others then make differently. If it later forces a start with fewer than four intact disks, it
commits that seal, and the height has been used twice in the old epoch. Its disk is the same as that of a leader whose seal was committed, and
confirmed, just before the disaster.

| option | verdict |
|---|---|
| Drop every seal that is not known to be committed | Not built. A log learns of a commit only with its next sync, so an ordinary forced start would lose a confirmed block that its survivors hold |
| Run those anchors again under heights of the new epoch | Not built. Where the seal had been confirmed, its outcomes would change their height, and a confirmed withdrawal would be called undone and then appear again |
| Drop them only if the survivor ran on for long without hearing of their commit | Not built. It covers the leader that was cut off, but one that was only deaf would lose confirmed blocks |
| Refuse to start until the operator says which | Not built. It would stop nearly every forced start, and helps only an operator who has a follower or a store that saw the other block |
| Keep them | As it is. This is open |

Without such a witness, no rule is right in both cases. All disks and messages in reach are the same in the two, so a rule either serves that seal under its old height in
both, or in neither. The first uses a height twice where the others went on. The second undoes a confirmed block that a survivor holds. A loss is the
worse of the two, and a disaster that strikes all at once is the likelier case.

## What the simulator draws

`story/disasters.rs` plays three disasters in a row for each seed, and demands trading on all seven after each: four lost disks with
repeated restarts, survivors that get their flags slowly, and three kinds of stray machines. It has seeds of its own.

| fix taken out | seeds of 24 that fail |
|---|---|
| A restart hides an empty disk | 12 |
| A forced start waits for no survivor | 18 |
| An empty replica follows anybody, and vouches for them | 16 |
| A visit's end forgets the survivors | 3 |

The last was first caught in none, since the flagged survivors had always heard the absent one themselves. They now may stay off until then. The other
rows are from before that change.
