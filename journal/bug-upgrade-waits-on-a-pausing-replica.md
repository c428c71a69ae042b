# After an upgrade with a doubtful grant, one absent and one pausing replica hold up the other five

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** With one replica absent and another paused for 1 s in every 6, five healthy replicas did not trade
for 45 s. Without the pauses they were ready after 7 s.

**Cause.** `Doubt::poll` starts its 10 s of patience again whenever the set of replicas that answer changes.

**Fix.** Not fixed.

**Tests.** None yet.
