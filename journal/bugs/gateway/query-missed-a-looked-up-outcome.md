# A query lacked an outcome that a look-up had just given

- **Who found it:** two independent tests, of the core and of the clients, by models that had not written the system.
- **How it showed:** at a gateway with a follower, `Fate` said that a cancel had run and the next `OpenOrders` listed
  its order. After a power cut, answers came from before outcomes that the same executor had given.
- **Cause:** only verdicts were noted as seen, and the node that gave the last one was trusted to have it even after a
  restart.
- **Fix:** an outcome from a look-up is noted too. Once a node's link has dropped, it must show the block like any
  other.
- **Cost:** a query after a look-up may wait for a seal.
- **Test:** `a_query_reflects_an_outcome_that_a_look_up_gave` and
  `an_executor_that_may_have_restarted_must_show_that_it_has_the_outcomes_that_it_gave` of the gateway.
