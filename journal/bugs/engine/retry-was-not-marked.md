# A retry got its outcome without the `duplicate` mark

- **Who found it:** an independent check of clients' records under faults, by a model that had not written the code.
- **How it showed:** After a region's workers restarted, 60 of 60 retries of withdrawals were answered as if they had
  run them.
- **Cause:** Only a worker's filter set the mark, and that is empty after a restart. The engine's notice of a duplicate
  looked like any other.
- **Fix:** The executor names the attempts that found their keys taken, ahead of their notices. A gateway also marks any
  outcome whose block it had published before the copy came.
- **Cost:** One more message from executor to gateway, sent only once rules 5 are required. Before that, and for a copy
  that a gateway has sent to several workers, only the second rule holds.
- **Test:** The gateway's `a_retry_that_passes_a_workers_filter_is_still_marked_a_duplicate` and the next, and the
  executor's `once_no_older_gateway_can_listen_it_hears_which_attempts_were_duplicates`.
