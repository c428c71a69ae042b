# The operator's log stopped at the first block of an epoch

**Found by** an independent test that opened an old release's folder and ran each reading command. `operator log` failed with
`EpochEnded`, and would have done so for ever.

**Cause.** The engine notes a block's height when the operator acts in it. If an epoch begins while that block is open, the block is
sealed under another height, and the note names one that no block has.

**Fix.** Those notes are part of old states' hashes, so the command allows for them. It tells blocks apart by number, and looks for such
a block in the later epochs. So it does for the first note of all, which is the cursor from which it lists the first rules' blocks.

**Test.** `a_venue_that_a_waiting_take_had_crashed_for_good`, whose folder has such a block, and
`blocks_are_listed_before_one_that_was_open_when_an_epoch_began` for the cursor, against a stand-in for the index.
