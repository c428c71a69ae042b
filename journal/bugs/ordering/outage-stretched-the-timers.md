# After a partition, a cold start waited five times as long as the partition had lasted

- **Found by:** an independent test of faults under load, by a model that had not written the code.
- **How it showed:** Four replicas restarted behind a cut of 3 s. With all seven in reach again, no block came for 15 s. After 6 s it was 30.
- **Cause:** The uncommitted anchors in a restarted primary's log waited out the cut, and that wait was its only measure of how long a commit
  takes. Every timer followed it, so nobody believed that the leader had resigned. Only another commit could have corrected it.
- **Fix:** One wait proves no slowness. The measure is the shorter of two windows, the second of which begins with an anchor that came after the
  first began, and a start begins with two windows of 0. Leaving out only the log's anchors would have mended this case alone, and a ceiling on the
  round trip would have stopped a venue that is slower than it.
- **The rest of the kind, by reading:** The links' round trip and a running sync must count at once, and the next heartbeat corrects them. But
  a failed leader's back-off, the pruning grace and a candidate's next request kept a deadline made in that moment. They now keep only their start. A sync that hung
  was believed for four times its length by a log with nothing more to write, and now for 1.2 s, unless the one before was as slow. An echo held for over 71
  minutes overflowed into a round trip.
- **Tests:** `tests/scripted/outages.rs`, of which the two with restarts failed. `blocks_come_soon_after_a_long_outage`, in the simulator, and
  `a_sync_that_hung_is_soon_forgotten_and_a_second_is_believed`. The echo's is
  `an_echo_that_was_held_for_longer_than_it_can_say_is_no_round_trip`. The deadlines have no test of their own.
