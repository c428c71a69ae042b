# BBR choked a connection whose route had grown

- **Who found it:** A review of the code's assumptions predicted it, and an independent test of the links saw it in three runs of five.
- **How it showed:** After 150 ms were added, an urgent connection had a window of 18 packets, where one that had always been as long had 247. Quiet cancels were in doubt.
- **Cause:** BBR's window is twice what is delivered in the shortest round trip. Each fresh start gave it the kernel's shortest of five minutes, so it never learned the new one.
- **Fix:** A connection that such a window holds back changes to Reno. If lost packets make that worse, BBR returns and is not restarted.
- **Test:** `a_window_that_an_old_round_trip_holds_back_gets_reno_until_the_kernel_knows_better`, and `where_reno_does_no_better_bbr_is_left_to_measure_the_route`.
- **Cost:** One system call in 20 ms for each connection in use. A route that both grows and loses packets is still slow for up to ten seconds.
