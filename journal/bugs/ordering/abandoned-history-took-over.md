# Three stray machines and one empty replica made a trading venue set all its data aside

- **Found by:** an independent test of ordering and recovery, by a model that had not written it.
- **How it showed:** Three machines of a forced start that had been given up booted beside the last four replicas. One
  of the four restarted empty and joined them, and the other three then followed.
- **Cause:** A node with no past followed the first later epoch that it heard of, and at once counted among the four
  whose word moves everyone.
- **Fix:** Nobody follows an epoch that is neither live nor vouched for by four, and a replica without data vouches for
  none until it has caught up. Such a primary [visits](../../rival-histories.md#whom-an-empty-replica-joins) the
  histories that greet it, and joins one that can take it in.
- **Cost:** An empty primary that joins a stopped venue past epoch 0 dials once more, and waits about 0.7 s for each
  other history that greets it. A new gateway joins such a venue only once it is live or has four intact replicas.
- **Tests:** the simulator's `one_of_the_last_four_is_emptied_beside_three_machines_of_a_history_that_was_given_up`.
