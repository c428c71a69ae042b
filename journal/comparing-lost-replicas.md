# A lost replica compares its data before it gives that up

## The problem

[A forced start](planned-forced-starts.md) took the word "lost" on trust. Such a replica set its data aside as it started, so that it could be one of the four.
An independent test [lost confirmed withdrawals](bugs/ordering/same-survivors-undid-confirmed-withdrawals.md) that way by following the manual, and
[emptied the last four replicas](bugs/ordering/mistaken-plan-emptied-the-survivors.md) with one wrong list.

## The options

Only the last was built. The others were judged by reading.

| option | why not |
|---|---|
| The command on the host refuses a lost replica that has data | It cannot see the survivors, which are stopped and elsewhere. It would ask every time, so operators would always say yes |
| The plan asks the replicas how far they are | The manual stops them first, and a plan must work when few answer |
| A lost replica with data of the same epoch becomes a survivor by itself | Nothing would be lost and nobody asked. But one that came a moment late would hold commits that the epoch had undone, and its workers would have kept their batches. The survivors must be agreed before the start |
| It asks the survivors' admin ports | They show heights and no batches, and a survivor may have a commit without its batches |
| Greetings carry a height | That changes a message, which 0.6.0 could not read |
| **It links to the survivors, and reads their vertices** | Chosen. A vertex has the vote, the receipts and the snapshot, and the greeting has the epoch of the data |

It greets with a `since` above its epoch. Releases 0.5.0 and 0.6.0 already take that for a node that is only looking, so its workers stay where they are. Its marks
keep the old epoch too, so a plan that is corrected or given up finds it as it was.

## What counts as ahead

- An anchor counts if it adds a batch or seals a block. At first only batches did, for fear that questions about empty blocks would teach operators to give `--discard` always. That
  [lost a fill](bugs/ordering/a-lacking-seal-was-called-covered.md), and counting only the seals for which takes waited [still missed funding and stops](bugs/ordering/a-lacking-later-seal-was-called-covered.md).
  To know that a block was empty the replica would have to run it, since its archive lacks the last 0.1 s. And a venue with an oracle has few such blocks to spare anybody.
- With fewer than four survivors a mere vote counts, since it may have been the fourth of a commit. Four survivors have one vote of every commit, so then only known commits count.
- A batch must be on a survivor's worker, or in a block that a survivor has run. My first plan compared votes alone. That would have missed a survivor that has fetched the chain and not its batches.
- Data of a later epoch than the survivors' is always ahead, and data of an earlier one never is.

A wrong "ahead" costs one more plan, in which the replica is a survivor. A wrong "covered" loses data, so every doubt counts as ahead.

## What it cannot do

A replica that does not run cannot object. If a survivor and three empty replicas begin the epoch first, it sets its data aside like any host that was out of reach, and logs
which blocks the venue went on without. The same goes for a replica whose primary's log is gone, and whose archive is ahead. Survivors that still run 0.6.0 do not wait for the comparison.

## Three tests that gave `--discard`

Three tests in `tests/operations/forced_starts.rs` were given `--discard` after one had waited for the operator by chance. A model that had written neither read that change, and undid it.

- Its reason was false. It said that replicas may be a price apart, and those venues have no oracle. Their only messages open the account whose balance the tests then check.
- So whatever was discarded was part of what they assert, and a survivor that lacked a batch would have failed them later and less clearly.
- No test was then left in which a lost replica compares, finds nothing lacking, and helps to start the venue.

They now stop the lost replicas first, wait until the survivors have run later blocks, and give no `--discard`.
