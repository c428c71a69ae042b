# A leader that hears nobody, and limps, was not replaced

- **Found by:** the simulator, at seed 55,123, alone among 58,000.
- **How it shows:** No link delivers to the leader, which also runs for only 5 ms in every 35, and another primary is paused. The other
  five stay in its term. Nothing runs for the 2.7 s until the run gives up, and some copies have had no reply.
- **Cause:** By reading, `Suspicion::since_us` starts again at each wake from a stall. So this leader is never awake for long enough
  to call itself deaf, while its peers go on hearing it.
- **Fix:** Its vertices show how long ago it heard each replica, so followers suspect a leader that shows no quorum. A stall had the same effect on
  followers: one that limped never suspected a frozen leader, and with two more replicas down its suspicion was needed. So a stall now only holds
  the wait for a commit, and no longer begins it again. The short wait for a silent leader still does begin again, so a usual takeover's timers are as before.
- **Tests:** `tests/scripted/limps.rs`, and `a_deaf_leader_that_limps_is_replaced` in the simulator.
