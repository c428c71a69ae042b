# An owner on both sides gained from a jump by isolating its positions

**Found by** an independent review of the known issues, by a model that had not written them.

**How it showed.** With 40,000 in two accounts, a fall of 30% gave it 140,000 of an outsider's profit.

**Cause.** An isolated position's deficit skipped its owner's other accounts, so that they would bear no more than a stranger's.

**Fix.** Under rules 5 they come first, as for any deficit. They give up only profit from that same move.

**Cost.** An owner's opposite position in another account may be closed whole.

**Test.** `fixes::money::isolated_nets_with_owner` in the engine's tests.
