# Bankrupt accounts in a halted market put another market's deficit on one winner

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** With 130 of them, two equal winners bore 0 and 15,000.

**Cause.** A block's 256 pieces were divided by the count of all bankrupt pools, however small they were, and even if none
could be closed.

**Fix.** Under rules 5 the markets in which the block closes bankrupt positions also have 256 pieces between them, and each
market's go by lots. With 256 for every market, a crash of 150 markets could make 38,000 fills in a block.

**Cost.** Up to 256 more fills in a block, for the positions that were bankrupt as it began.

**Test.** `fixes::money::pieces_by_lots` in the engine's tests.
