# A take that waited for its turn lost its key, and every replica crashed for good

**Found by** two independent tests, of the engine and of the clients' record, by models that had not written it.

**How it showed.** One trader sent costly takes. Then a block took over 2 s on slow links or disks, or the operator ran
`set-clock`. All seven executors panicked with `buckets retire only between blocks`. After a restart they replayed into
the same panic, or refused their snapshots: `an order that waits has lost its key`.

**Cause.** A take could wait for its holder's turn whatever its key's age. The same seal then retired that key, and the
next seal looked for its row.

**Fix.** Under rules 3 a take that would wait past its key's deadline, or across a set-back, is rejected with `Late`.
The block of rules 2 that lost the keys had been served, so it replays as it was. Its takes stay put, snapshots that hold
them open, and the first block of rules 3 rejects them with `Late`. The archive may have filed their keys as committed
already, so the state keeps those few outcomes for good (`stranded.rs`).

**Cost.** One look-up at each seal for each take that waits.

**Tests.** `a_take_does_not_wait_for_its_turn_once_its_key_is_over` in the engine's `restarts.rs`, and
`a_venue_that_a_waiting_take_had_crashed_for_good`, on a folder that 0.2.0 wrote. The seeded
`nothing_that_a_snapshot_leaves_out_reaches_a_block` fails without the fix too.
