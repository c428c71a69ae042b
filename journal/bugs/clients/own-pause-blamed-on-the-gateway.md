# An SDK left a sound gateway because its own process had paused

- **Found by:** a review of changed tests, by a model that had not changed them.
- **How it showed:** Scripted tests failed when their machine stalled for 30 ms, and were given clocks that leave stalls out. A
  program that blocks its event loop met the same thing.
- **Cause:** Only pauses of over 100 ms were excused, where a ping is late after 5 ms more than usual. A pong that had lain unread
  was judged before the pause was, with its long round trip and its old height. Handshakes were timed by the clock.
- **Fix:** A timer that fires 5 ms late is a pause, and is noted before any pong. The wait for a ping then begins again, once, and
  its pong is not measured. A handshake's timeout counts eight turns, of which a pause uses one.
- **Cost:** A client that pauses just as its gateway fails leaves it one ping later.
- **Tests:** `test_pauses.py` of the Python SDK, the Rust SDK's `pauses`, and
  `a_client_that_keeps_pausing_as_its_pings_leave_keeps_a_sound_gateway`.
