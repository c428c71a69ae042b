# After `set-clock`, a restarted gateway could hear the old time from an executor

- **Found by:** a model that was reading the code.
- **How it showed:** It was not seen by itself. It was found by reading, in the search for why a gateway now and then
  answers no query after `set-clock`. That failure was seen once in 60 runs after this fix, so it has another cause too.
- **Cause:** An executor links in the new epoch as soon as its primary has, and greets a gateway with the time of its
  last block. If that is from before the clock went back, the gateway keeps it.
- **Fix:** A gateway drops heartbeats whose height is of an earlier epoch.
- **Cost:** None.
- **Test:** `a_gateway_hears_no_time_of_an_epoch_that_has_ended`.
