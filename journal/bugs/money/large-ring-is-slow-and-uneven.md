# A large ring of bankrupt hedgers settled slowly, and left its dust with one member

**Found by** an independent review of the known issues, by a model that had not written them.

**How it showed.** 2,000 accounts took about 110 blocks. An outsider lost its profit to a ring that lacked nothing, and one member kept it.

**Cause.** Each turn searched for the ring, so the memory that it needed grew only slowly. Its members then closed in order of account.

**Fix.** Under rules 5 a block finds [its crowd](../../deficits.md#a-crowd) once.

**Cost.** The block that closes a ring makes a fill for each of its positions, up to 65,536.

**Test.** `fixes::money::crowds_close_at_once` and `money::sharing` in the engine's tests.
