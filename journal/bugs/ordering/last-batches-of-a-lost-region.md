# Workers waited 100 ms for the last batches of a region that was cut off

- **Found by:** reading the workers' repair, after `region-loss.toml` had broken `slow_failover`.
- **How it showed:** In ten simulated cuts that lose what is in flight, the longest wait was up to 227 ms, and is now up to 190.
  It is not shown to be what that workload met.
- **Cause:** A batch that reached only some of the four that are left cannot be certified until the rest fetch it, and its
  messages' retries are turned away meanwhile. They waited for its author, whose link still seemed up.
- **Fix:** An author that has sent no batch for 20 ms gets the short grace of 8 ms.
- **Cost:** A quiet author's batch may be fetched though it is on its way.
- **Tests:** `a_batch_that_only_others_hold_is_waited_for_only_while_its_author_is_heard`, and the simulator's
  `clients_leave_a_region_whose_last_batches_reach_only_some_of_the_others`.
