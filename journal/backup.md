# One history: backups, epochs and generations

The first runbook copied one stopped replica's folders under all seven numbers. Tried as an operator would, it failed four ways.
A host that was out of reach came back, and its abandoned chain won the next cold start. A stream ran across the restore with no error,
because heights were used again. Seven unmounted volumes made a new venue. A retired machine evicted its replacement.

## Where the epoch lives

A header's fields are fixed on the wire, so the epoch is in the height. Block numbers run on through epochs, which lets the archive
file blocks without gaps, and makes a released client's stale cursor fail with no new code on its side.

| way to begin an epoch | why not, or why |
|---|---|
| Offline: make a new genesis from a snapshot | A forced start must first agree on a chain, so it would need a second mechanism |
| Cut forced primaries off from the rest before they vote | A survivor with a better chain that lacks the flag would be ignored, and then wiped |
| **An anchor that jumps the height, with links fenced once it commits** | One mechanism for a restore, a forced start and the clock, and elections stay as they were |

None of the first two was built. Only the operator's folder can know that a number is unused, so a restore takes two steps. That folder never hears of
forced starts, so restores count in tens.

The simulator's first 450 such stories found two mistakes. A survivor forgot the operator's word when it learnt of an old commit from another. And a missing
replica that came back at once told the survivors of the new epoch before they had seen it commit, so they set their data aside. A primary that has voted in an epoch
now keeps its data. Duplicates also left a displaced worker waiting for ever for lanes that never open twice, so it now exits.

## What a backup is

An archive and a snapshot are immutable files, so they can be copied from a running node and verified offline. A restore then seeds each primary's chain with
the last block's anchor. Logs are copied only from a stopped replica: a consistent copy of three live logs that prune each other is hard to take, and harder to check.

## Telling a retired machine from its successor

| option | why not, or why |
|---|---|
| Compare addresses | Nodes behind relays or NAT rightly disagree about them |
| Pin each certificate's hash in the cluster file | Losing `hosts/` would then mean new pins and a restart of everything |
| **A generation in the certificate, and a floor in the cluster file** | It can be issued again, and peers remember the newest that they have seen, so a stale file is no hole |

Two processes with the same certificate are told apart by age: every peer prefers the older one that is still alive.

## Setting the clock back

The engine forgets keys after 11 s, so it cannot tell which ran at a time that will come again. Keeping them after every leap would tax each cold start.
Refusing all keys of those times would stop the venue, a year later, for as long as the mistake lasted. So the clock skips those times and then runs slow.

## What a backup holds

| source | the backup has |
|---|---|
| A running node | All that the venue had answered when the command began. It waits for the next snapshot |
| A follower that no replica answers | What it holds, with a warning |
| A stopped node, even after a power cut | All but its last second. If a replica's workers share its host, it adds the logs, which hold the rest |
| The store, with `--from s3://BUCKET/PREFIX` | All of it, or with `--recent` only the last hour or so |

`backup` refuses a node's damaged file, and leaves out one of the store's. If files or blocks are missing it keeps the
backup, names the gap, and exits 1. A backup of the store ends before any gap in the input after its newest snapshot. Of
several nodes in a folder, `backup` takes one that runs. It takes a replaced node's data only if `--node` names it.

The first `restore` writes a new epoch and the backup's identity into the cluster file, and hosts then accept
only that backup, until they have run. For `tidewater up`, that first command is enough. Each `restore` prepares the
backup beside the old data, which needs room for both, and changes nothing if that fails. It then
sets the old data aside. A backup's logs count as far as its workers hold the batches that its primary names.
