# After a failover, a book that was awaited briefly at a time never got its snapshot

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** A program waited 10 ms at a time, 20 ms from its gateways. Its first gateway died, and it got no update and no error.
  No release had this.
- **Cause:** [A snapshot first asks for the gateway's newest header](read-went-back-after-a-failover.md). That round trip was part of the caller's
  wait, and began again with each.
- **Fix:** The subscription keeps its attempt to open, in both SDKs, and each wait goes on with it.
- **Cost:** None.
- **Test:** In both SDKs' scripted tests, `after_a_failover_a_book_is_asked_for_though_no_wait…`.
