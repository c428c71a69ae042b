# While commits took over a second, keys from right clocks got `KeyInFuture`

- **Found by:** an independent test of clients' records under faults, by a model that had not written the gateway.
- **How it showed:** 54 copies in one run on a starved machine.
- **Cause:** A worker stops telling the time when commits are far behind it. The gateway's clock then sinks to the times of the anchors, which come late.
- **Fix:** A key is judged by the host's clock too, as far ahead as the gateway has measured the venue to be slow, or by up to 10 s while no worker tells the time.
  The first bound alone was tried, and did not grow enough in the test. The engine still checks every key.
- **Test:** `a_key_from_a_right_clock_is_not_in_the_future_while_the_venue_is_slow`.
- **Cost:** In a slow venue, a gateway whose host is fast may pass on a key that the engine then rejects as `KeyInFuture`.
