# Closing orders with a far limit walked the book for nothing, or paid for a rejection

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A burst of them stalled blocks, though each filled at the best bid. One that was rejected cost thousands, and one was
rejected for its own account's far bid.

**Cause.** The check that such an order would have to trade beyond its margin ran before its match, read up to 4,096 levels and all dead
orders, and counted every order as one to trade with.

**Fix.** It runs only for an order that falls short, reads at most 64 orders, and leaves out the taker's own. A reduce-only order that has
met over eight takes what it can, since a rejection would leave that walk unpaid.

**Cost.** Past 64 orders it goes by their lots, and only while no order in the venue is dead. Otherwise it takes what it can. The first
version rejected it there, which a second test showed to be wrong for cancelled bids.

**Test.** `fixes::orders::limit_is_kept` in the engine's tests.
