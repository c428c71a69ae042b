# Resuming a market while its price was pending forgave a pledge

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A hedger kept 10,000 of a winner's money, which its halted position earned a second after the resume.

**Cause.** A pledge was final as soon as none of its debtor's markets was frozen or unsettled.

**Fix.** Under rules 5 it also waits for pending prices, and for the 2 s after a market opens.

**Cost.** A debtor's later money can be claimed for that much longer.

**Test.** `fixes::money::pledge_awaits_prices` in the engine's tests.
