# The operator names the venue's history

## The problem

Up to 0.5.0 a forced start was a flag on a primary, and nothing recorded that it had been given. Two of them, of which the operator
had given one up, left two histories that both looked like the venue. Nodes [guessed between them](rival-histories.md#which-of-two-histories-was-given-up)
by epochs' dates and by counting greetings. Empty replicas [visited](rival-histories.md#whom-an-empty-replica-joins) each history to hear which could take them in,
and primaries [remembered whom they had heard](survivors.md) to know whom a start must wait for.

Six known issues were left, and their write-ups argued that no rule could end most of them, since the two cases had the same disks and the same
messages. The worst: three strays that had run on took in an empty replica, traded, and drew new gateways. The arguments were right. The missing
fact was in the operator's head, so the operator now writes it down.

## The design

`force-start --lost` chooses an epoch in the operator's folder, as `restore` does, and writes it into the cluster file with a random id, the time and the
survivors. The id takes the place that a restore's id has in greetings, marks and the store's claims, so no message or file has a new field. A node enters
only that history.

| question | chosen | other options, and why not |
|---|---|---|
| When does a survivor enter the new epoch? | Before the start, like a restored replica. Empty replicas begin there too | At the first commit, as before. Empty replicas would have to link in the old epoch, where strays are. That is what visits were for |
| What moves a node that has data? | The command on its host, or a replica's word that the planned epoch has begun | The file alone. A plan that was made and forgotten would set four replicas' data aside at the next `init`. And cluster files of 0.5.0 may name a restore that was never made |
| What moves a gateway? | The file alone, and it marks nothing until the epoch has begun | Waiting likewise. It would go on serving four "lost" replicas that were only cut off |
| Survivors whose data is of different epochs | They say nothing to anyone, and name the choice | The later wins. That is a guess again: the later may be the one that was given up. And an empty replica would carry one's chain to the other |
| A host that missed the plan | It needs the cluster file | Following six replicas that agree. That keeps the counting of greetings, and a drill has six too |
| Where the plan lies in the file | A table `[epoch]`, which 0.5.0 refuses | A comment, or more text in `restore.backup`. 0.5.0 would then start on a survivor's data and go on guessing. A refusal is the honest end of the way back |
| `finalize` writes `[epoch]` | Only if the file does not name the history already | Always. Then 0.5.0 could not read any venue's file for the restore that goes back |

All of these were judged by reasoning. Only the chosen ones were built.

## How long the operator's word lasts

The flag died with its process, and each forced term took a new epoch. A plan is on disk, and has one epoch. So a second forced election in it could use its
heights twice, and this was the hard part.

| the word lasts until | what goes wrong |
|---|---|
| The survivor sees the venue trade | It may be cut off just before. If three of the others are later wiped, it forces the same epoch again with those |
| The survivor has caught up | Empty replicas take minutes to fetch a snapshot, and any failed term in that time needs a new plan |
| **Its chain has an anchor of the epoch.** After that, an election needs four that have forgotten nothing | Chosen. That is an ordinary quorum, so it needs no word. Only the restart of an empty replica before it has caught up can need a new plan, and the primaries say so |

What is left: if a survivor's data and marks are both rolled back to just after the command, every other survivor's too, and no replica in reach knows of the epoch,
the plan is carried out again. That is a second disaster, after which the manual asks for a new plan.

## What the simulator draws

`story/forced_starts.rs` kills, pauses, slows and cuts the replicas of a start as it is carried out, and plans again when they ask for that. Half the seeds first give
another start up, whose machines return beside an emptied replica. Of 500 seeds, 46 needed a second plan.

| rule taken out | test | seeds of 24 that fail |
|---|---|---|
| A second forced term needs four that have forgotten nothing | `a_survivor_that_was_cut_off_from_its_own_start` | 17 |
| Survivors wait for each other's greetings | `a_survivor_that_missed_an_epoch` | 24 |

One seed seemed to fork. The story had cut one pause short by another, which reordered a link, and a vertex was decoded against the wrong one before it.

## Venues that earlier releases forced

Their files name epoch 0 or the last restore, and they trade in a later one. A node with a past stays where it is, so they roll as any other. A node with
no past may follow a later epoch with the file's id, if that trades or four primaries are in it. That is the one guess left. It takes four strays to
mislead it, and it ends when `finalize` writes the history down. Three such replicas cannot readmit a fourth that has lost its marks too, since
that is just what the strays did. Two forced starts by 0.5.0 that share an epoch are not told apart as sources of a new one.

At first such a node followed only a history that traded, and had a past once any peer had told it of one. I had thought both gaps too rare to mend.
[An independent test found them](bugs/ordering/empty-replica-missed-an-unplanned-epoch.md) within half an hour.

That guess [has since been deleted](bugs/ordering/new-machine-followed-an-abandoned-start.md).

A replica that missed such a start no longer follows by itself. It needs the file that `finalize` writes, or empty folders.
