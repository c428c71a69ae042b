# A mark that fell and came back while liquidation waited took another market's deficit

**Found by** an independent test of the executor, by a model that had not written it.

**How it showed.** During a stop X and Y fell by 15%, and X came back. Half of Tom's deficit from Y was put on X. Ann,
sound and with no profit, was made to sell at 94.63 with the mark at 100. The fund paid the 33,200 that she then owed.

**Cause.** A position was blamed for its loss since its best recent mark. The other side had never gained that much: it
had only come back from a loss.

**Fix.** A loss is measured from the market's [settled value](bankrupt-closed-against-bankrupt.md), at which every
holder was solvent. A mark that is back there has lost nothing.

**Cost.** None of its own.

**Test.** `money::deficits::a_market_that_has_come_back_bears_no_deficit` in the engine's tests.
