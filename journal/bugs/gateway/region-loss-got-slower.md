# Outcomes are slower after a region is lost

- **Who found it:** The workload `region-loss`, in the last check of 0.5.0.
- **How it showed:** `slow_failover` was 4,638 and 3,258 on 92a9f6be, and 3,340 on 8406e6b2. 0e222b7a passed its one run, and d8cbd627 had 105 with
  22% of the host stolen.
- **Cause:** Clients that had just left a slow gateway had no spare when the region was lost. 2879cab1 was suspected, wrongly.
- **Fix:** [A client keeps the gateway that it turns from](../../keeping-the-spare.md).
- **Test:** `a_short_fault_costs_no_connection_and_the_client_goes_back`, and `scripts/workloads BINARY region-loss`.
- **Cost:** None.
