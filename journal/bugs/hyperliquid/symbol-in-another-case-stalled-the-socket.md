# A lower-case symbol stalled the whole WebSocket

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** With the executor 20 ms away, 60 orders a second waited 20 s, and so did cancels.
- **Cause:** A market with just that spelling might have been listed since, so each such message fetched the markets, in
  the connection's only task.
- **Fix:** Under rules 3 no symbol may differ from a listed one only in case, so the cached list is enough. Misspelt
  symbols that pile up during a fetch share it.
- **Cost:** Such a twin can no longer be listed. Those that exist stay.
- **Test:** `the_markets_are_fetched_as_of_the_newest_block_and_once_for_any_case`, and `exit_codes_tell_what_ran`.
