# A forced start that waited for the operator went ahead when the replica that was ahead restarted

- **Who found it:** An independent test of [the comparison](../../comparing-lost-replicas.md), by a model that had not written it. That had not been released.
- **How it showed:** `status` asked for a decision, since a lost replica held confirmed withdrawals. Its primary was then away for 5 s, also by following the advice, and the start undid them.
- **Cause:** The survivors waited only while that replica was linked.
- **Fix:** Once it has greeted with its data, they wait until it greets with none. If its machine is gone for good, the operator restarts the other primaries, and `status` says so.
- **Test:** `a_lost_replica_that_is_ahead_holds_the_start_up…` now stops that replica halfway.
- **Cost:** That restart.
