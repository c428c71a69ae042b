# A store that hung or was down went unseen until the next span

- **Found by:** an independent test of the operator's tools on real processes, by a model that had not written them.
- **How it showed:** `status` had no warning 10 s into a hang.
- **Cause:** It warned only of a span that had failed, and by default one is due every 7 minutes. The metric of the store's lag, which has
  an alert, stood still during a request, and an upload may be given an hour.
- **Fix:** It also warns once any node's last copying has failed. The lag runs on during a request.
  A silent store is given 60 s for each try, so it warns too once a node's copying has waited for 10 s.
- **Cost:** That warning also shows during an upload that takes so long.
- **Tests:** `a_store_that_is_down_is_warned_of_though_no_span_is_due`, `a_store_that_is_silent_is_warned_of_before_any_request_fails`
  and `the_copy_falls_behind_while_a_request_to_the_store_hangs`.
