# Cancels waited so long for a frozen worker that a timing test could fail by chance

- **Who found it:** the simulator's `another_replica_freezes`, at 36.3 ms against 35. It was then made to pool four
  seeds, which an independent review judged looser. It is as it was again.
- **How it showed:** the slow cancels are all at the frozen replica's gateway. They were about 0.7% of a run's, and the
  99th percentile fails at 1%.
- **Cause:** a gateway sent cancels to a spare only when it began to judge the worker, after twice the usual wait. That
  is 54 ms at a far replica.
- **Fix:** it sends them after 1.5 times the usual wait, and still at least 40 ms. Over four seeds, the slow cancels
  fell from 42–56 to 35–46, and the slowest from 88 ms to 78.
- **Cost:** second copies of cancels go out in shorter stalls than before, within the same budget.
- **Test:** `cancels_go_to_a_spare_before_their_worker_counts_as_silent` of the gateway.
