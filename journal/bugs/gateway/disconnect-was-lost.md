# `operator disconnect` missed a gateway whose links were down for a moment

- **Who found it:** an independent check of clients' records, by a model that had not written the system.
- **How it showed:** the operator was told `Done`, and the holder's connection at that gateway stayed open and traded.
- **Cause:** executors told only the gateways that were linked at that instant, and the state kept nothing of it.
- **Fix:** from rules 3 the registry counts each holder's disconnections, and a login remembers the count. A gateway
  that turns to an executor is told the counts again, and closes the logins that are older.
- **Cost:** one row of state for each holder that was ever disconnected.
- **Tests:** `a_disconnection_that_was_missed_closes_the_connections_from_before_it` of the gateway, and
  `a_disconnection_stays_on_record_for_gateways_that_missed_it` of the engine.
