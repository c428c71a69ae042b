# The checker and the manual gave restarted primaries 750 ms that the contract does not

**Found by** an independent comparison of the manual with the contract, by a model that had written neither.

**How it showed.** A cold start could make no block for 1 s and pass `stalled`, whose limit is 250 ms. The page of promises
also left out or weakened some fifteen other clauses.

**Cause.** The allowance stood in for the time that a replica needs to catch up, which a run's record does not show.

**Fix.** It is gone from both, and the page has the other clauses. No random seed of the simulator had used it, since none
that judges service loses the quorum. So a new test restarts four and seven replicas. Of 48 such runs, the longest gap was
144 to 246 ms.

That erred the other way: it counted replicas that were still loading, where the contract counts those that are caught up. So the
checker now has the rule that [a review](../../loosened-checks.md#restarted-primaries) prescribed. `bench` and the simulator record when a
restart began, and when the fourth primary said that it waited for nothing. If that restart brought the quorum back, the usual gap
counts from then, and the whole start gets at most 1 s. A run with no such record gets only the usual gap. `bench` asks every
10 ms, and takes the time of the answer.

Six replicas wait half a second for the seventh, whose disk may be the one that shows two others to be old. None has caught up
meanwhile, and the whole start takes 0.8 s, so that is no longer a known issue.

**Between continents** no start fits in 1 s. It takes these round trips one after another: two for TCP and TLS, a half for suspicions, one for promises,
one to [repeat them](../../cold-start-forks.md), one for the anchor that readmits the replicas, a half to say so, and at least one for a seal. Six replicas
span all three regions, so on `global` even the best placed leader needs seven of 150 ms. The limit on the whole start is therefore 1 s or ten of the longest round
trips, whichever is more. That changes it only on `global`, and the contract's gap still counts from when four have caught up.

**Still open.** A large state takes over 1 s to load and replay. The audit's `cold_start` holds the whole start to 1 s, and its `stalled` leaves cold starts out.

The checker has since [lost this allowance too](../testing/stalled-excused-a-cold-start.md), and that entry has the tests.
