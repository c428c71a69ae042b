# A cross position could not be closed by a market order with a wide slippage

**Found by** reading the manual beside the code.

**How it showed.** A long that could lose 6 a lot sold within 10%, into a bid at the mark. It got `Margin`, where the manual says that it
takes what it can.

**Cause.** Only an isolated position, or one beside a stale market, had its limit moved in.

**Fix.** Under rules 5 one search finds that limit for every pool, by the check that the order must then pass.

**Cost.** A second check of margin for each take that closes.

**Test.** `fixes::money::cross_limit_moves_in` in the engine's tests.
