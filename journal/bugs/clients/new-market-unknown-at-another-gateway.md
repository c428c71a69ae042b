# Another gateway told a new connection that a listed market did not exist

- **Who found it:** An independent test of the clients, by a model that had not written them.
- **How it showed:** The operator had a listing's outcome. A connection that was then opened at another gateway, whose replica
  lagged, was refused with "there is no market".
- **Cause:** A new connection's first read waits for a commit, so that it misses nothing confirmed. The API's own fetch of the
  markets skipped that wait, so as to hold up no client for a misspelt symbol.
- **Fix:** Before a connection first calls a market unknown, the markets are fetched once more, after a commit. That costs it one
  commit, once. Each HTTP request is a new connection.
- **Test:** `a_connection_waits_once_for_listings_at_other_gateways`.
