# After a route had grown, a slight loss kept a connection too slow for minutes

- **Who found it:** An independent test of the links, by a model that had not written them.
- **How it showed:** With far routes 100 ms longer and 0.1% of packets lost, steady makers were in doubt in 23 seconds of 30, and about 330,000 cancels never ran.
- **Cause:** Each loss halved Reno's window, which then grew by one packet a round trip. Reno was left only below the small window that BBR had had.
- **Fix:** The window doubles again after each loss. BBR returns only if losses hold Reno back for 2 s without a break. All 1,320,000 cancels of the same scene then ran, with a p99 under 180 ms.
- **Test:** `a_loss_does_not_keep_renos_window_small_on_a_longer_route`.
- **Cost:** Three system calls after each loss on such a route. A heavier loss still leaves it slow for up to ten seconds.
