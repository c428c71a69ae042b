# Clients came back to a region that could not send, and their pings delayed the rest

- **Found by:** reading the record of `fault-one-way.toml`.
- **How it showed:** 87 messages broke `slow_failover` on a quiet machine.
- **Cause:** After 200 ms a gateway dialled its region's third executor, 90 ms before that replica's worker. The executor showed
  blocks and answered, and nobody had yet said that it was cut off too. Later, every client that had left pinged both gateways
  every 60 ms. That filled the generator's thread, so each step of a quiet client's failover took 15 ms more.
- **Fix:** An executor's answer counts only while a worker of its replica is linked and sound. Both SDKs ask a gateway that keeps
  ailing less and less often, down to every 250 ms.
- **Cost:** A client goes back to a gateway that has recovered up to 190 ms later.
- **Tests:** `an_executor_with_no_sound_worker_in_sight_does_not_show_that_a_gateway_is_beyond_a_cut` and
  `a_gateway_that_keeps_saying_that_it_ails_is_asked_less_and_less`.
