# `finalize` took one step, and said that the upgrade was final

**Found by** an independent review of 0.6.0's design, by a model that had not written it.

**How it showed.** It could show only once rules 7 existed. On a venue under rules 5, the command would have stopped at rules 6 and exited 0.

**Cause.** It asked for the rules after those in effect, and checked the nodes only against those.

**Fix.** It checks every node against the newest rules before it takes any step, and then takes each in turn. Once a step may have been taken,
it never says that nothing has changed.

**Cost.** None.

**Test.** `finalize::tests` in `crates/roles/monitor`, which also covers a leader that falls as it is asked, and `tests/live_upgrade`.
