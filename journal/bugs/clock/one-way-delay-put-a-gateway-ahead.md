# A link that was slow one way put a gateway's clock ahead of the venue's

- **Who found it:** an independent test of the core, by a model that had not written it.
- **How it showed:** while what one primary sent took 3 s, its gateway's time ran 1.5 s ahead. Prices with keys of that
  time were rejected as `KeyInFuture` for 10 s after the fault.
- **Cause:** workers told gateways the clock that stamps messages, which is the leader's plus half a round trip. That is
  a guess, and a gateway takes every reading for a lower bound.
- **Fix:** they pass on the leader's last reading, with nothing added.
- **Cost:** a gateway's time is behind the venue's by the way from the leader, and by up to two heartbeats.
- **Test:** `gateways_are_told_the_leaders_reading_and_not_the_guess_that_stamps` of the worker.
- **Found again** by an independent test of the clients: a round trip that spanned a 12 s pause of all primaries put a
  gateway 5.6 s ahead.
