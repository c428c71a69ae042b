# A panel of the dashboard had no data, and its test failed by chance

- **Who found it:** The project's own CI.
- **How it showed:** `every_query_of_the_dashboard_returns_numbers` waited three minutes for the rate of `tidewater_gateway_wait_seconds_total`, and got nothing. It had passed elsewhere.
- **Cause:** A worker exported that counter only once it was above zero. The test paused a gateway to make it so, but the counter rises only while a gateway trails
  *the others of its worker*. The test's venue has a worker for each gateway, so a pause counts only if a move has put two gateways on one worker, which is chance.
  On a real venue, eight pauses of that gateway gave it no series, while three others had one because they had moved.
  Operators lost by it too: Prometheus sees no rise in a series' first value, so a gateway's first stall never showed.
- **Fix:** Each linked gateway's counter is exported from zero. The test no longer pauses anything.
- **Test:** `each_gateways_wait_is_counted_from_zero`, which also shows that only the trailing gateway's counter rises.
- **Cost:** One series for each gateway, at its worker.
