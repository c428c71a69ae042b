# No reopening followed a stall of every executor

**Found by** an independent test of the engine, by a model that had not written it, from reading. The simulator showed it.

**How it showed.** With all seven executors frozen for 3 s, clients saw no block and could not cancel. Takes then matched at once.

**Cause.** The engine reopens by the times of seals, and the primaries went on writing and committing seals that nobody ran.

**Fix.** Each primary tells the others its executor's newest block. The leader writes no seal while a committed one waits
and no executor has made a block for a long block's time. It measures an outage by the blocks that were made, and no
longer by those that were committed.

**Cost.** Eight bytes of gossip. If every executor takes over 200 ms for one block, the open block lasts until one has finished.

**Test.** `a_stall_of_every_executor_is_an_outage` of the simulator.
