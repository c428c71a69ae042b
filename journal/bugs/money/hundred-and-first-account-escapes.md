# An owner's hedge in its 101st account escaped its deficit

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** An outsider paid 12,500 of a deficit whose owner had no net position.

**Cause.** To bound the work, deleveraging read only an owner's first 100 accounts. The operator can open more.

**Fix.** The positions of later accounts are indexed by owner, market and side, and rules 5 read that index too. Reading
every account would cost a firm of 60,000 that many look-ups for each bankrupt position.

**Cost.** A fill that opens, closes or turns a position of such an account changes a sorted set.

**Test.** `fixes::money::net_with_every_account` in the engine's tests.
