# Putting the hosts' clocks back by a few seconds stopped trading

- **Who found it:** three independent tests, of the gateway, of storage and of clients' records, by models that had not
  written the system.
- **How it showed:** gateways went on telling the old time, so the oracle's and the operator's keys were rejected as
  `KeyInFuture`, for a quarter of an hour or more.
- **Cause:** a gateway took all time that the venue's clock did not gain for an executor's lag, and forgot that at 1
  part in 1,000. The leader steers at 1 in 20.
- **Fix:** workers, whose clock does not wait for execution, tell their gateways the time five times a second. A gateway
  discounts old readings faster than the clock can be steered, by a constant that the two now share.
- **Cost:** five small messages a second from each worker that a gateway uses.
- **Test:** `clients_are_told_the_venues_time_while_that_is_steered_either_way` of the gateway, and
  `trading_goes_on_while_all_clocks_step_back_and_forward` of the simulator.
- **A bug in the first fix:** after a `set-clock` back, a worker or an executor could still give the old time for a
  moment. The gateway kept it, took every executor for stale, and refused all queries. A test of the operator's commands
  showed it in about one run of eight. Now a gateway forgets the time at a new epoch, and a worker tells none that is far
  beyond its newest commit: `a_time_from_before_a_set_back_is_forgotten_in_the_new_epoch` and
  `gateways_are_told_no_time_far_beyond_the_newest_commit`.
