# Telling apart two histories that use one name

Since 0.6.0 [the cluster file names the history](planned-forced-starts.md), and visits and epochs' dates are gone. Tags and the store's claims remain.

## The problem

A restore or a forced start undoes blocks, and then uses their names again: block numbers, withdrawal numbers, and at
worst the epoch itself. Three places guessed which history a name meant.

- After one ordinary restore, `/v1/withdrawals/from/3` passed over two new withdrawals, with no error.
- Two restores from old copies of the cluster file and the backup both began epoch 10. The second accepted the first one's
  cursor. Two forced starts by different survivors both begin epoch 1, and their nodes even linked with each other.
- Readers of the store compared blocks' times to tell a drill from a restore. That refused a true restore, and it read a
  drill as the venue whenever the drill had run last.

## Names that are used again

| name | after a restore | so |
|---|---|---|
| A withdrawal's number | Is given again | It is no longer a way to ask |
| Cursors of fills, orders, ledgers and trades, and `fills` from a height | Hold the epoch | An undone one fails with `epoch_ended` |
| A stream's height | Holds the epoch | Likewise |
| A page by time | Times after the backup may come again only if the clock was ahead | It is no cursor, and the manual pages by `after` |
| A deposit's reference, and a key | Are free again, since what used them is undone | Sending it again credits once, which is right |
| Ids of accounts and senders | Are given again | Still so. A client must fetch its state afresh after `epoch_ended` |
| The epoch | Is used again only if the operator does not know of the first use | See below |

## Withdrawals

| option | why not |
|---|---|
| Keep `from_number`, and fail once any restore has happened | It fails first on the worst day |
| The epoch's tag in the cursor | Epochs that 0.3.0 began have none, and the index would need the state's list |
| The block's time in the cursor | Two restores of a backup that is dated ahead start at the same time |
| **A hash of the row in the cursor** | Chosen. It covers the time, number, account and sums, needs no stored state, and works for any release's blocks |

A cursor with no tag must still be that of a withdrawal, which protects 0.3.0's programs from all but a rival with one at
the same block and place. A cursor beyond the newest block used to get an empty page, and is now `unavailable`.

The binary protocol's errors have no text, and 0.3.0's SDK fails on a new one. A `Goodbye` has text, but the SDK would dial
again and repeat the query for ever. `EpochEnded` tells the operator to take back payments, and `NotFound` reads like
"none yet". So a number gets `Forbidden` there, and the node logs the step to take. JSON and HTTP say it in the error.

Fills' cursors have no tag, since they are trade ids. They [cannot tell rivals apart](bugs/history/rival-took-a-fills-cursor.md#what-is-left).

## Epochs

The 900 restores that heights have room for are too few to draw one by chance. So `restore` refuses to choose an epoch
unless the store, most replicas' own folders or the operator says which are taken. A cluster file cannot know that it is old.

An operator can still be wrong, and a forced start asks nobody, so each history also has a tag.

| where it comes from | why not |
|---|---|
| The restore's random number in the cluster file | A forced start has no such plan, and followers' pieces would rest on a local file |
| The hash of the epoch's first block | Primaries never see it, and it is they that must not link |
| **The seal that begins the epoch**, from its draw and time | Chosen. It is ordered like all else, so anchors, snapshots, pieces and greetings all have it |

Later seals repeat it, at 9 bytes each, and only after the first restore or forced start. The state lists the tags of past
epochs. A primary takes its tag only from its own commits: one that took a peer's word, and was then forced to start without
that peer, would have contradicted itself for good.

Without tags, a replica of one forced start joined the other on real processes. The two may also get different
epochs, and the one that was given up may have the higher. A forced start whose first term fails passes over an epoch, as in
5 of the simulator's 50 pairs. Nodes followed the highest epoch on one replica's word, so one such machine that booted had the
whole venue set its data aside.

| a node follows a higher epoch | why not |
|---|---|
| Unless it is itself serving | After a power cut, the venue and the stray machine boot together |
| On the word of four replicas | A follower has three upstreams, and three that are caught up can readmit a fourth |
| **If the speaker is caught up and hears a quorum, or on the word of four** | Chosen. The four are for a cold start, in which nobody is caught up |

A key that ran in the block which was open gets the new epoch in its height. Sealing that block in the old epoch first would keep
the height, and would use it twice if the missing replicas had sealed it too. The survivors cannot tell, so the manual says it.

The tag is in a piece's file, and not in its name. A name would make truth a look-up, but peers, the store, backups and
0.3.0's files all share the names. The reasoning from hashes stays for files that have no tag.

## Whom an empty replica joins

At first a node with no past followed anybody, since one survivor must be able to force a start with three empty machines, and three
that are caught up must be able to readmit a fourth. Neither is live. So it also followed three stray machines, and
[made them four](bugs/ordering/abandoned-history-took-over.md).

| option | why not |
|---|---|
| It follows anybody, and is no witness | No data is set aside, but it stays with the strays, and the last three wait for it |
| It goes back to a lower epoch if it gets nowhere | Its workers would have to follow it down, and each move sets a folder aside |
| A greeting says whether its history can take a replica in | Stray machines are the likeliest to run an old release, which says nothing |
| **It links with each history without entering it, and listens** | Chosen. Vertices show who is caught up or forced, in any release |

A visit ends with a fresh start of the process, so no link to another history outlives it.

## Which of two histories was given up

The higher number still won, if four machines had it or it traded. So [four strays ended the venue](bugs/ordering/four-strays-took-over.md).
Take a history A in epoch 2 and B in epoch 1, both forced from the same disks. Either A was given up for B, or B was lost and A came after. The
disks are the same in both cases, but for their times. So a rule must use times, or ask a person.

| option | why not |
|---|---|
| Never follow a history that is stopped | Five that were forced and two that were absent would need a person after each power cut. Strays can trade, too |
| Follow only a descendant | A restore descends from a backup, so a host that missed it would often need a person |
| The later last commit wins | Strays that get a fourth commit again |
| **Stay, if the own last commit is later than the other's beginning** | Chosen. It can only keep a node from following, so wrong clocks make nothing worse than a wait |

An epoch's date is taken once, from the median of the wall clocks at its first commit. It is in the marks and at the end of a greeting, where 0.4.0 reads
nothing. An undated history is followed only while it trades, and [by a primary only if it has six replicas](bugs/ordering/four-undated-strays-took-over.md). A node that is trading follows nobody. A time over 5 minutes in the future does not
count against a history that trades, since a restore is the cure for a clock that ran ahead. For a node without commits, no time in the future
counts. Gateways and followers know only their epoch's date,
and no cold start needs them, so they follow only what trades.

Three strays that never restarted are still caught up, and can take an empty replica in. So one that has no quorum, and is greeted by a history
that trades and that it will not enter, takes a new incarnation, as if struck. The model check lets a replica do that at any moment.

**What no rule can end.** If those three have never heard the venue, and the empty replica hears them first, the four see exactly what the last
three see when their fourth returns, which is promised to need no person. They trade. The venue's own replicas keep their data and name the other epoch.
Gateways that are new, or of an epoch older than the strays', follow the strays. Replacing a machine as the manual says prevents all this, since its old
certificate is then refused.

## The store

A drill's folder and a restored venue's are alike in all but intent. The cluster file says which restore is the venue's. It
does not vouch for later epochs: a forced start is read only if it undid no stored block. Nor does an old cluster file make a
reader take the older epoch, which would bring back undone payouts. It refuses, and lists the paths.
