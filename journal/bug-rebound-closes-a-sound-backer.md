# A rebound closed a sound backer just before it got its pledge back

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A market came back after its winners had pledged, and that bankrupted a one-lot winner. Another, with five
times its maintenance margin, was deleveraged there and in a market that had not moved. A rebound in a halt did the same.

**Cause.** Until it is given back, a pledge and the rebound both count against a backer. Giving back was undone for all if
anything stood in its way, and in a frozen market it waits for the end of the halt.

**Fix.** If giving back fails, the backers that would be solvent with it wait until the others have had their turns, and it is
tried again. In a frozen market, only the greater of a backer's loss and its pledge there counts towards liquidation.

**Cost.** One more search in a block in which sparing fails. If the second try fails too, as it does while liquidation is
behind in that market, backers are still judged with their pledges.

**Test.** `a_rebound_that_bankrupts_one_backer_closes_no_other` and `a_rebound_in_a_halt_counts_only_once_against_a_backer`,
in `money::pledges`. Both were seen to fail without the fix.
