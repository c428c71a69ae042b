# Outcomes are slower after a region is lost

- **Who found it:** The workload `region-loss`, in the last check of 0.5.0. No release has the bug.
- **How it showed:** `slow_failover` was 4,638 and 3,258 on 92a9f6be, and 3,340 on 8406e6b2. 0e222b7a passed its one run, and d8cbd627 had 105 with
  22% of the host stolen.
- **Cause:** Not traced. Of the fixes between those builds, 2879cab1 makes a copy that may have a twin wait one more round trip for its mark.
- **Fix:** None was tried.
- **Test:** `scripts/workloads BINARY region-loss`, which fails, since its bound of 50 has not been raised.
- **Cost:** None.
