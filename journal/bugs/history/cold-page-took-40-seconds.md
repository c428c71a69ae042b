# A cold page of orders across many short spans took 40 s

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** With spans of 16 blocks and 50 ms to the store, the SDK gave up three times.
- **Cause:** A read stopped at the first thing that it lacked, so hundreds of spans were fetched one request at a time.
- **Fix:** After twelve waits a scan goes on behind a miss, twice as far with each wait and up to 64 misses, and those are
  fetched side by side.
- **Cost:** A long scan may fetch some spans that it does not need.
- **Test:** `a_cold_page_across_many_spans_asks_for_them_side_by_side`, which took 491 round trips and now takes under 80.
