# The checker and the manual gave restarted primaries 750 ms that the contract does not

**Found by** an independent comparison of the manual with the contract, by a model that had written neither.

**How it showed.** A cold start could make no block for 1 s and pass `stalled`, whose limit is 250 ms. The page of promises
also left out or weakened some fifteen other clauses.

**Cause.** The allowance stood in for the time that a replica needs to catch up, which a run's record does not show.

**Fix.** It is gone from both, and the page has the other clauses. No random seed of the simulator had used it, since none
that judges service loses the quorum. So a new test restarts four and seven replicas. Of 48 such runs, the longest gap was
144 to 246 ms.

**Still open.** Six replicas wait half a second for the seventh, whose disk may be the one that shows two others to be
old. That wait buys safety beyond the fault model, so it was not shortened. Real machines also load a snapshot and replay,
so `fault-kill-all` breaks `stalled`. The audit's `cold_start` still holds the whole start to 1 s, and its `stalled` leaves
cold starts out.

**Tests.** `the_longest_gap_depends_on_the_topology_and_on_what_failed`, of the checker. In the simulator's
`cold_start.rs`, `a_cold_start_by_all_seven_stalls_nothing`, and `known_issue_a_cold_start_by_six_stalls_nothing` for what is open.
