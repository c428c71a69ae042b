# A rebound closed a sound backer just before it got its pledge back

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A market came back after its winners had pledged, and that bankrupted a one-lot winner. Another, with five
times its maintenance margin, was deleveraged there and in a market that had not moved. A rebound in a halt did the same.

**Cause.** Until it is given back, a pledge and the rebound both count against a backer. Giving back was undone for all if
anything stood in its way, and in a frozen market it waits for the end of the halt.

**Fix.** If giving back fails, the backers that would be solvent with it wait until the others have had their turns, and it is
tried again. In a frozen market, only the greater of a backer's loss and its pledge there counts towards liquidation.

**Cost.** One more search in a block in which sparing fails.

**Still open.** If the rebound bankrupts more accounts than a block can close, the second try fails too, and a backer whose turn
comes in that block is still judged with its pledge. `known_issue_no_backlog_gets_a_sound_backer_closed` is expected to fail.

**Test.** `a_rebound_that_bankrupts_one_backer_closes_no_other` and `a_rebound_in_a_halt_counts_only_once_against_a_backer`,
in `money::pledges`. Both were seen to fail without the fix.
