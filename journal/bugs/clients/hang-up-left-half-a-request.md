# A Hyperliquid client that hung up got its entry without its stop

- **Who found it:** An independent test of the clients, by a model that had not written them, saw it in the code.
- **How it showed:** An ungrouped request had an entry and a stop. Its client timed out after a few milliseconds. The entry
  filled, and the stop was never placed.
- **Cause:** A request is several messages, sent in turn. The server dropped the work when the connection ended.
- **Fix:** A request whose signature has been checked runs on in a task of its own. It keeps its connection's place meanwhile, so
  hanging up buys no room.
- **Test:** `test_an_entry_gets_its_stop_though_the_client_hangs_up`.
- **Cost:** One task for each signed request. Not timed.
