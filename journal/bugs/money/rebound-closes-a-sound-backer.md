# A rebound closed a sound backer just before it got its pledge back

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A market came back after its winners had pledged, and that bankrupted a one-lot winner. Another, with five
times its maintenance margin, was deleveraged there and in a market that had not moved. A rebound in a halt did the same.

**Cause.** Until it is given back, a pledge and the rebound both count against a backer. Giving back was undone for all if
anything stood in its way, and in a frozen market it waits for the end of the halt.

**Fix.** At first giving back was tried again after the others' turns, which failed if the rebound bankrupted more accounts than a
block could close. Now [nobody is spared](rebound-repays-another-market.md). A backer's lots close as it pledges, so no rebound
counts against them.

**Cost.** That of the other fix.

**Test.** `a_rebound_costs_a_backer_nothing`, `a_rebound_in_a_halt_counts_only_once_against_a_backer` and
`no_backlog_gets_a_sound_backer_closed`, in `money::pledges`.
