# After an upgrade with a doubtful grant, one absent and one pausing replica hold up the other five

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** With one replica absent and another paused for 1 s in every 6, five healthy replicas did not trade
for 45 s. Without the pauses they were ready after 7 s.

**Cause.** Not traced. The replicas wait for each other before one guesses that grant's cost.

**Fix.** Not fixed.

**Tests.** None yet.
