# A leader that hears nobody, and limps, is not replaced

- **Found by:** the simulator, at seed 55,123, alone among 58,000. It is still open, and has not been tried on real processes.
- **How it shows:** No link delivers to the leader, which also runs for only 5 ms in every 35, and another primary is paused. The other
  five stay in its term. Nothing runs for the 2.7 s until the run gives up, and some copies have had no reply.
- **Cause:** By reading, `Suspicion::since_us` starts again at each wake from a stall. So this leader is never awake for long enough
  to call itself deaf, while its peers go on hearing it.
- **Open:** No fix was tried. Counting only the time that it was awake may do, but would move every timer of a takeover.
- **Test:** `known_issue_a_deaf_leader_that_limps_is_replaced`, in the simulator's `seeds.rs`, is expected to fail.
