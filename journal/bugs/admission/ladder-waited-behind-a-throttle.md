# The SDKs held a ladder back behind a throttled order, so old quotes were pulled late

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** Under a restriction to 0, a ladder waited 0.9 s in the client.
- **Cause:** A throttle pauses its whole class, though the venue takes a ladder that is over its share and pulls the old
  quotes.
- **Fix:** Ladders ignore other messages' throttles.
- **Cost:** A throttled maker's ladders are rejected with `CancelsOnly` instead of waiting.
- **Test:** In both SDKs' scripted tests, `a_ladder_does_not_wait_behind_a_throttled_order`.
