# A loser below maintenance margin let a winner out of its share

**Found by** an independent review of the known issues, by a model that had not written them.

**How it showed.** Its stop filled one winner's bid just before a deficit was dealt. Two equal winners ended with 119,964 and 115,020. Its
liquidation did the same while a bankrupt account waited.

**Cause.** Such a loser was [excepted](stop-lets-a-winner-out.md), so that it could get out.

**Fix.** Under rules 5 no order is excepted. A block closes its bankrupt accounts and settles its markets before it liquidates anybody else.
An account whose stop was barred waits a block for that stop. If the market is still unsettled, liquidation removes the winners' orders that
it meets. Stopping at them would let one lot block it, and deleveraging before the stops would break the promised order of a block.

**Cost.** Such a stop fills a block later. A winner can lose a resting order, with the cause `Margin`. A block with both kinds of
liquidation settles its markets once more.

**Test.** `fixes::money::winners_stay` in the engine's tests.
