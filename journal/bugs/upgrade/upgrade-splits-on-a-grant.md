# An upgrade split the replicas if a grant had been narrowed since some of their last snapshots

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** On 4d97630 an owner narrowed the grant of an agent that had cancelled orders in 39 markets. All nodes
were stopped 1 to 12 s later, and started with the new build. Up to four replicas exited as outvoted and trading did not
resume, or all gave that block another hash than clients had read.

**Cause.** Rules 2 billed such a grant for tombstones, so its block does not follow from its input. A replay was held
only to a header in the replica's own archive, and 4d97630 archives with each snapshot, at a different moment on each
replica. Those with a later snapshot went on from the true block, and the others billed for no tombstones.

**Fix.** A replica that comes to such a block without its header holds it back and asks the others (`doubt.rs`). It makes
the block that any of them has, or takes a snapshot from one that is past it. If none has it, the venue waits until
the operator restores it into a new epoch. Release 0.3.0 guessed instead, and a wrong guess changed hashes in silence.

**Cost.** Two more messages between executors, and nothing under later rules. If nobody in reach has the block, the start
[waits for all seven](upgrade-waits-on-a-pausing-replica.md).

**Why the block cannot be worked out.** The bill counted tombstones, which the release never wrote to a disk. Take two venues
whose agent had its orders in 39 markets or in one, and cancelled them before the last snapshot. Their states can be the
same but for hashes, the grant's input is the same, and no header after the snapshot was stored. Yet the bills differed.
A replay from an older snapshot would meet the cancels, but each replica's bill also turned on when it had last restarted,
which nothing records. Only clients still hold the hash.

**Tests.** The executor's `doubts.rs`, and
`a_block_whose_bill_no_node_stored_waits_for_a_restore_which_keeps_every_outcome`, on a folder that 0.2.0 wrote.
