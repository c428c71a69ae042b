# After `set-clock` put the clock back, one old reading kept a gateway hours ahead

- **Who found it:** an independent test of the core, by a model that had not written it.
- **How it showed:** three to six of seven gateways told the old time, answered no queries, and admitted keys from hours
  in the future, for 16 times the step.
- **Cause:** primaries and workers kept the old, greater reading for up to half a second each, and passed it on in the
  new epoch. A gateway kept the greatest reading that it had ever heard. A first fix only guessed which were old.
- **Fix:** every reading names its epoch, from the leader to the gateway. Those that follow a clock forget it when the
  epoch changes, so stamps go back at once too. A gateway hears only readings of its own epoch, and drops a leap that
  a second of later readings does not bear out.
- **Cost:** two bytes in each vertex's gossip, and twelve in each report to a worker.
- **Test:** `a_workers_reading_of_another_epoch_is_not_heard` and `a_reading_that_no_other_bears_out_is_soon_dropped` of
  the gateway, and `it_goes_back_at_once_with_a_new_epoch_and_not_with_a_late_reading` of the types.
