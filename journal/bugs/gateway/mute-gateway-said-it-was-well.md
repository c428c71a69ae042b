# A gateway in a region that could not send said that it was well

- **Found by:** `fault-one-way.toml`.
- **How it showed:** Thousands of the region's messages broke `slow_failover`, on a busy machine.
- **Cause:** Blocks still came from beyond the cut, and one was enough to clear the gateway. It ailed again only once copies had
  waited for 108 ms with nothing served.
- **Fix:** While a worker says that it is cut off, the gateway probes the executors. It ails until one beyond the cut has both
  shown a block and answered. The rule about waiting copies is gone.
- **Cost:** A probe to each linked executor every 36 ms on `continental`, during a cut.
- **Tests:** `a_gateway_that_hears_blocks_across_a_cut_ails_from_the_first_word_of_it_if_it_is_not_heard_there` and
  `an_idle_gateway_that_is_on_the_quorums_side_of_a_cut_stays_well`.
