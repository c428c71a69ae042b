# After a gateway's freeze, a sender within its share was throttled

- **Who found it:** an independent test of the gateway, by a model that had not written it.
- **How it showed:** 300 cancels, after a freeze of 1.5 s.
- **Cause:** copies that had waited in the gateway's sockets reached the worker together, and counted as the sender's
  burst.
- **Fix:** each copy says how long the gateway may have kept it, and as many as the floor passes in that time do not
  count against it.
- **Cost:** after a pause, each holder may be admitted that much more.
- **Test:** `copies_that_the_venue_kept_waiting_are_no_burst_and_buy_no_more_than_the_floor` of admission, and
  `workers_are_told_which_copies_may_have_waited_out_a_pause` of the gateway.
