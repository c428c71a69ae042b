# One client's empty pages could take the executor's whole thread

- **Found by:** a reading of the executor's long steps, by a model that had not written them.
- **How it showed:** A holder with 20,000 resting orders asked 500 times for the page after its last. The executor read ten million rows
  within 100 ms of virtual time, where readers are to get a fifth of the thread.
- **Cause:** A query was charged for the size of its answer alone. Pages of stops and of accounts were alike. A page of working orders
  also read all of the account's orders up to five times.
- **Fix:** A query is also charged 20 ns for each row that it may read. A page of working orders reads them once.
- **Cost:** An account with 100,000 orders gets about 100 pages a second at most.
- **Test:** `a_query_is_charged_for_the_orders_that_it_reads_though_it_shows_none`.
