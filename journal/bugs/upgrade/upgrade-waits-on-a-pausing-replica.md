# After an upgrade with a doubtful grant, one absent and one pausing replica hold up the other five

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** With one replica absent and another paused for 1 s in every 6, five healthy replicas did not trade
for 45 s. Without the pauses they were ready after 7 s.

**Cause.** Replicas took timed turns to guess at the block, and began 10 s of patience again whenever the set that answered
changed. The patience was itself unsafe: a replica that held the true block and started later differed from the rest.

**Fix.** There are no timers now. A replica waits for the header, or until all six others have said that they lack it. A pause delays that only while it lasts.

No rule can do without the seventh. It may be the only one whose snapshot covers the block, and the other six cannot tell
that case from one in which it knows nothing. If they guess, either it differs from them, or a block that clients read is
rewritten while a replica holds it. So they wait, and `status` names it.

**Cost.** If no replica in reach has the block, an upgrade waits for an absent replica, where it used to go on after 10 s.
Starting that replica with an empty folder ends the wait.

**Tests.** `one_replica_that_holds_the_block_gives_it_to_all_though_it_starts_last`,
`after_a_restore_replicas_with_different_snapshots_make_one_block_whichever_pauses` and
`a_follower_that_holds_the_block_gives_it_to_the_replicas_though_it_starts_last`, in the executor's `doubts.rs`.
