# A gateway stayed with a follower that was seconds behind

- **Who found it:** an independent test of the clients, by a model that had not written the system.
- **How it showed:** when the follower's link slowed gradually, answers were 4 s old with every health check green.
- **Cause:** a node is left when it is twice as late as the best of its group usually is. The follower is alone in its
  group, so it was measured against itself.
- **Fix:** a follower is left at twice the least patience, however slow it usually is.
- **Cost:** a follower that is always over about 200 ms behind on `continental` spares the executors no reads.
- **Test:** `a_follower_that_falls_behind_by_degrees_is_left` of the gateway.
