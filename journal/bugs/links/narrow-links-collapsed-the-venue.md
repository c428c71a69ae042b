# Links of 10 Mbit/s collapsed the venue

- **Who found it:** An earlier run of the workloads. A review of the design named the causes, and an independent test of the links, by a model that had not written them, showed each.
- **How it showed:** Blocks came once or twice a second, the leader kept changing, and 88% of the makers' cancels were in doubt. Queues held batches whose keys had been dead for 22 s.
- **Cause:** A heavy queue had no bound in time, its backlog read zero when certificates were rare, full links passed for failed peers, and the leader alone sent 27 Mbit/s.
- **Fix:** [One rule for each](../../overload.md).
- **Test:** `a_venue_on_links_of_10_mbit_carries_a_burst_once_it_has_slowed_its_pace`, `it_is_full_before_it_holds_three_seconds_of_a_flood`, `a_backlog_stays_when_certificates_stop_coming`, the tests of `pace.rs`, and `scripts/overloads.py`.
- **Cost:** Four new messages, under rules 7. On narrow links a calm cancel takes 60 to 90 ms, and a frozen leader is replaced 120 ms later. A heavy sender can get `Unavailable` in a flood's first half second.
